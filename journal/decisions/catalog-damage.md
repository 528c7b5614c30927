# Damage in the catalog

Four faults lost data or stalled a partition on 5dcd682. The request counts below come from the tests, which assert them.
No option was timed.

## A conditional PUT that applied, but was answered with 412

The writer read its own change, took it for another writer's, and deleted the committed object: 25 of 100 entries.

| Option | Result |
| --- | --- |
| Look for the added object before reporting a conflict | Still wrong if a compaction has replaced the object meanwhile (T2) |
| Upload again after every failed PUT | Safe, but every ordinary conflict repeats a merge, and a tenant with many partitions has many |
| Upload again only if a commit has removed an object since | Chosen. It needs a counter in the root, hence format 2 |

The loser of a race now leaves its objects to garbage collection.

## A missing or older root

A missing root read as an empty tenant, and the next collection deleted everything. One LIST of the tenant's prefix
detects that. It does not detect a root restored from a backup: the newer objects look like the uploads of a crashed writer.

| Evidence of a newer version | Why not |
| --- | --- |
| The highest version that the process has seen | Lost by the restart that usually accompanies a restore. Kept as an addition |
| The root's version in each object's key | Shows the version at the upload, so it misses the loss of the last commit |
| Each tenant's version in the ledgers | No further PUT, but a reader must find every partition that the tenant ever had |
| A marker object for each root and ledger | Chosen |

The marker costs a third PUT for each commit, and a second, parallel GET for each read of a root. An empty tenant costs
two GETs and a LIST instead of one GET. The first publication of 300 tenants takes 40 sequential round trips, with 64
tenants at once instead of 32. If replicas come to store required manifest versions for each tenant, those can replace the
marker. One node gives the roots and ledgers of 5dcd682 their markers at its start.

The simulation found two gaps. A transaction that began on the restored version committed on it and lowered the marker,
so a commit now reads the marker again. And if a marker's PUT failed or was overtaken, a rollback went unnoticed. That PUT
is now conditional, and nothing is released or deleted before it has succeeded. A commit costs 3 PUTs and 3 GETs.

A rebuild cannot tell live objects from replaced ones, and another node may still have the replaced ones in its deletion
queue. It therefore rewrites the whole tenant, which also removes the duplicates.

## An undecodable record

A quarantine prefix of its own would need a second path through listing, caching, queries, verification and repair. A
sealed entry in the manifest would be missed by queries that skip the manifest. The record instead gets a level-0 object
that no reader accepts, for which all those paths exist. A recovery or a scale-down defers it like any corrupt section.

## The deletion queue

It dropped keys beyond 32,768. An unbounded queue breaks I4, and a list in the root needs a further conditional PUT to
clear it. The delay only saves replans, so a full queue now deletes its oldest keys early.
