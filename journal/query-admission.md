# One query window for each tenant

Each coordinator counted its own late queries. Clients use random nodes, so among 30 nodes none saw more than one, and excess
searches all timed out.

| Option | Why not, or why |
| --- | --- |
| Workers refuse tasks by their queueing delay | The listing and the other tasks are wasted, four times for each answer at five times the capacity. Not built. |
| Replies carry the delay, and coordinators remember it | Among 1,000 nodes it is outdated before the next query arrives. Not built. |
| Every query asks one owner first | A round trip and four messages for each quick search. Not built. |
| A query asks the owner after 150 ms, or first if its node has seen a refusal | Chosen. Quick queries cost nothing, and refusals waste work once for each node. |

The signal is a query's age, which includes the queues of the network, the memory and the bucket. It also includes the wait for a
dead node, but a zone's cut on 87 machines caused no refusal. The congestion after its heal caused 84.

## What failed

- **A limit only after queries are late** admits the whole first second. At 720 searches a second beside a backlog of rounds, those
  took 15 s to drain, with 32 answers a second and a mean of 8.9 s. Revoking their leases gave 102 a second and 0.65 s.
- **A grace of 128 queries,** meant for that heal, raised p90 from 1.1 to 1.7 s at 1.2 times the capacity, in the model of
  `TestExcessSearchesAreRefusedQuickly`. It is 64.

An overload that is spread over very many tenants is not refused. A window shared by tenants would let a few refuse the others.
[Isolation](../docs/isolation.md#overload) has the results.
