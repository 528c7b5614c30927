# The ruler

[The outbox](rule-outbox.md) has since replaced the standby copies and replays of this entry.

A node's failure must neither drop an alert nor reset its `for`, with 1,000 nodes and 30,000 tenants. The request counts below are arithmetic.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Evaluation | Prometheus's `rules` package. Its templates have no bound on work, and it restores `for` from a time series database | A state machine of 35 lines, and the bounded templates of `line_format` |
| Finding rules | Each node lists the bucket: 30 pages for each node and poll | At first an index of tenants, and now [one shared listing](#finding-changes) |
| Who evaluates | A lease for each tenant: 30,000 PUTs for each renewal | Three candidates in different zones, each of which calls the earlier ones. Two evaluators are harmless, since both use the same timestamps |
| Writing state | A PUT for each evaluation | A PUT when a state changes, without a version marker: a lost state must not stop an alert |
| Reading state | A conditional GET before each evaluation, as in 3a9f2a9: 500 GETs a second for 30,000 groups | A GET only if this node has not completed the previous evaluation |

3a9f2a9 had three further faults, found by reading:

- A successor began with the last due evaluation. With `interval: 1s` and a range of `[2s]`, the lines of the takeover were never
  evaluated. It now repeats the evaluations of the last 15 s that follow the stored state. Prometheus refuses the samples that it already has.
- A successor whose read of the state failed overwrote it, which reset `for`. It now writes nothing until a read succeeds, and then merges.
- A remote-write receiver that hung delayed the group's alerts by 30 s for each recording rule. Alerts now go first.

The CBOR codec of `document` writes maps in random order, and a version marker compares hashes of encoded values, so the rules are JSON.

Debian's Alertmanager needs its templates under `/usr/share`, and its package has a service. CI therefore compiles 0.28.1 (67 CPU-seconds), and
takes Prometheus from conda-forge (6 s).

## Failures other than a crash

| Fault on three nodes | Result | Change |
| --- | --- | --- |
| Only the evaluator loses the bucket | It stayed ready, its queries failed, and no alert began until the fault ended after 45 s. | The ping says whether the caller's poll of the settings works. The evaluator keeps its runners, since it could not read them again if all nodes lost the bucket. |
| A rule is added while the evaluator is cut off | It dropped that rule's stored alerts on its return. | An unknown rule in the stored alerts makes it read the rules first. A repeated announcement would race with the evaluation. |
| An evaluation is paused (unit test) | Its late PUT replaced the successor's alerts. | A conditional PUT that yields to a later evaluation. It costs a GET for each change. |
| 120 tenants with 450 large alerts each | Nodes of 256 MiB reached 560 MiB. | A quota for each node. The peak is now 99 MiB, and the rules beyond the quota fail. |

The fuzzer does not stall with `-fuzzminimizetime 0`: 92,000 executions in 30 s.

## Measurements

Single runs of `ringlog-bench --workload small --nodes 6 --rate 3000 --duration 60s`, with all processes on 2 shared cores. That is a tenth of the workload's line rate.

| Tenants and rules | Evaluations a minute | Failed or missed | Cores | Push p99 | Creating the rules |
| --- | --- | --- | --- | --- | --- |
| 3,000, on a disk | 3,005 | 0 | 0.54 | 45 ms | 19 s |
| 30,000, on tmpfs | 30,024 | 0 | 1.12 | 233 ms | 425 s |

The second run missed one target: histograms had a p99 of 332 ms instead of 300. Two costs remain. Each change of the index decodes all of it, which was
a fifth of a node's profile during the creation. And the run made 1,009 GETs a second, which matches the poll of each tenant's document and marker once a minute. A sharded
index with each tenant's version would remove both.

## Finding changes

| Option | Result |
| --- | --- |
| A sharded index with each tenant's version | Not built. Index and document cannot change atomically, so a writer's crash between them needs a protocol, and each edit needs more PUTs. |
| No index: one node lists the documents with their times and sizes, and the others poll it | Chosen. The listing cannot disagree with the documents, and costs 30 requests for 30,000 tenants. |

Single runs with 30,000 rules, 6 nodes and all processes on 4 shared cores. With the index, at a tenth of the line rate, there were 1,023 GETs a second, and
creation took 133 s and 317 CPU-seconds. With the listing, at the full rate, there were 70 to 150, and creation took 90 s and 235 CPU-seconds.

That run also showed a mistake. The first listing after the creation made the nodes read about 13,000 documents at once, which stalled searches for 5 s.
Each node now reads at most 50 a second for a listing. The cores were saturated too, and the run missed the targets outside that stall.

In one run with that limit, creation took 60 s, and the repeated reads of the new documents then lasted for the whole load of 120 s, at about 600 GETs a second. No evaluation
failed, but the targets were missed again: p99 was 592 ms for pushes and 5.2 s for histograms. The servers took over 3 of the 4 cores, beside the generator.
A run with enough cores, and one without rules for comparison, remain to be done.
