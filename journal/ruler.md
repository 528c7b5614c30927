# The ruler

A node's failure must neither drop an alert nor reset its `for`, with 1,000 nodes and 30,000 tenants. The costs below are arithmetic.
Only the failover on three nodes was run.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Evaluation | Prometheus's `rules` package. Its templates have no bound on work, so one tenant's `range` would take a core, and it restores `for` from a time series database | A state machine of 35 lines, and the bounded templates of `line_format`. Prometheus's `common` gives the durations, name rules and two functions |
| Finding rules | Each node lists the bucket: 30 pages for each node and poll | One index of tenants, which changes only at a tenant's first rule |
| Who evaluates | A lease for each tenant: 30,000 PUTs for each renewal | Three candidates in different zones, each of which pings the earlier ones. Two evaluators are harmless, since both use the same timestamps |
| State | A PUT for each evaluation | A PUT when a state changes, and a conditional GET before each evaluation |

The first version kept the ETag of its last read after a write. A test that alternates two nodes found that the other node can write
the earlier content again. The ETag then repeats, and the first node resolved an alert one evaluation early. A write now forgets the ETag.
