# In a large cluster, excess searches timed out instead of getting 429

**Found by** a developer (a model), in a burst on 30 machines.

**How it showed.** 31% of the incident searches failed, by timeout. It repeats on one machine: with 36 nodes on three cores, one
tenant sends six searches a second of over one CPU second each to random nodes, for 60 s. There was one run each.

| | Answered | 429 | 504 | Backlog after the load |
| --- | --- | --- | --- | --- |
| Before | 59 | 113 | 201 | 60 s |
| After | 88 | 259, within 0.2 s | 0 | 2 s |

**Cause.** Each coordinator admitted six late searches of a tenant. Their sum grew with the cluster, but the tenant's workers did not.

**Fix.** One node for each tenant counts its queries in a window that shrinks while they are late. A query asks that node after
150 ms, or first if its coordinator has seen a refusal. An unreachable owner refuses nothing. The window comes from the unreleased
commit 3a9f2a9. There, the searches of one saturated coordinator could fill it, so a node now disregards the other one with the most.

**Tests.** `TestExcessSearchesAreRefusedQuickly`, `TestNodeRefusesForTheLateQueriesOfOtherNodes`,
`TestSlowCoordinatorRefusesOnlyItsOwnSearches`, `TestLoadsThatEndByThemselvesAreNotRefused`.

**Cost.** A new RPC method: two calls for each query over 150 ms, and one for each further second. A tenant with many slow searches
gets 429 sooner. The first 64 queries of a backlog still wait, up to 35 s in that run. The run on 30 machines was not repeated.

**Further costs**, from an independent review (a model). A sudden overload can cancel a running heavy query. Queries that wait for
a fault to end count like slow ones, so a client that keeps adding queries then gets 429. [A pause made searches late](../bugs/queries/pause-made-searches-late.md).

**Listings.** A scan was refused only after its listing, and listings held no CPU slot. In an overload of nine machines they took 15% of one node's
CPU time, while most attempts got 429. They now run in slots of their tenant, and a coordinator that has seen a refusal treats a repeated query as a
scan at once. `TestListingWaitsForACPUSlot` and `TestRepeatedScanIsRefusedBeforeItsListing` cover both. The gain was not measured.
