# What the simulation found

`test/simulation/doc.go` says what runs. Each seed draws a cluster of 3 to 8 nodes, its thresholds, message and bucket
fault rates, and a subset of 24 kinds of fault; runs 40 s of faults under writers and readers; heals; and requires recovery.

## A copy of a rule guards nothing

The first simulation ran the real replica, controller and catalog, with its own quorum client, publisher and reader. Its
trap tests switched rules off in those copies. A review removed T1, T4 and T6 from the product, and no test failed.

| Option | Result |
| --- | --- |
| Whole nodes under `testing/synctest` | Not tried. It does not fix the order of goroutines, so a seed would not replay. |
| State machines only, with one driver in the product and one in the test | Rejected. Two of the review's mutations were in the driver and the encoding, which would still be copies. |
| State machines, and a sequential driver that waits through an injected environment | Chosen. The simulation runs the driver as a coroutine, and passes the real bytes to the real server side. |

The ingester's files, the node's start and the membership service use goroutines and the operating system, so they still
have stand-ins. Where T5 and T6 pass through them, direct tests cover them.

`scripts/check-mutations` removes each rule at each point that it passes through. Tests that first passed
*without* their rule:

- T4: the restart changed the ring version, and the reader repeated for that reason. The test now stops the controller.
- T3: the reader happened to ask a replica whose mark it had not seen, which also refreshes the manifest.
- T3: the queries covered all time, so they read the manifest even with both watermarks removed.

## Findings

A change of a protocol shifts the random stream, so an old seed does not keep replaying its scenario. The fixes marked *
have scripted tests in `regression_test.go`.

| Seeds | Rate | Finding | Fix |
| --- | --- | --- | --- |
| 1197, 1326, 2469 | 1 in 1,000 | A retired replica with a corrupt record waited for peers that had stopped answering, and pinned a WAL segment forever. | A retired replica drops damaged records: a quorum has drained without it. |
| 9109 | 1 in 20,000 | **Safety.** A replica dropped a corrupt record because neither peer had it after a timeout. The second copy arrived later, and the writer counted both replies. | * No timeout. Each peer durably promises never to vote for that ID, and only then is the record dropped. |
| 16068 | 1 in 20,000 | **Safety.** One copy of a record was corrupt. The other was flushed at SIGTERM, and that disk, with the only notice, was discarded. The corrupt copy was dropped as never acknowledged, and queries missed the entry until adoption. | * A replica on a new disk searches the bucket if a peer reports damage. The holder waits for its peers' notices before it drops the record. |
| 52565 | 1 in 50,000 | **Safety.** A rebuild listed the first of a publication's two objects. The publication's PUT failed, it found that object in the manifest, and took its commit for applied. The second object's entries were lost. | A commit whose epoch has closed uploads again (`TestCommitDoesNotMistakeARebuildForItsOwnPUT`). |
| 68587 | 1 in 20,000 | Two joining processes had one generation. The controller kept polling the one that had exited. | Each report updates the address. |
| 2259 | 1 in 20,000 | A node restarted and stopped before the ring listed its generation. It then got a partition that its marker did not cover, and which could never be retired. | * The ring adopts the generation of a stop. |
| 2662, 9219, 14348, 15767, 40843 | 1 in 5,000 | After a registration was rolled back or deleted, a start on an empty disk repeated a generation, or got one below what its peers had seen. It never became ready. | * A process exits unless the registration, the ring and its peers all accept it. Its next start has a higher generation. |
| 90561 | 1 in 100,000 | **Safety.** While a start waited for the holder of a rolled-back registration, the ring listed the next generation and created partitions under it. The start repeated that generation, so its empty disk needed no catch-up. | * Nothing of a process counts if the ring lists its generation at another address. A second read of the ring before the PUT was rejected: it only shortens the race. |
| 11488, 20677, 94936 | 1 in 33,000 | A replica kept a corrupt record, because a peer had stopped for good and could not abort it. The controller left publishing to the two running replicas, so the peer's marker never counted as drained. Queries failed indefinitely. | * The controller publishes the marker's objects after 30 s. Doing so at once would repeat the replicas' work in every scale-down. |

These failures ended as limits in `docs/guarantees.md`, and the faults now avoid them:

| Seeds | Rate | Finding | What is drawn now |
| --- | --- | --- | --- |
| 1813 | 1 in 2,000 | **Safety.** A manifest was rolled back by one version while its version marker lagged. A query missed an entry. | Only rollbacks to versions older than the marker and than every running operation. |
| 20257, 25452, 33206 | 1 in 3,500 | **Safety.** The ring was deleted before the first flush, while all nodes were down. Three nodes with empty disks formed a new cluster. | The ring is damaged only once the bucket holds data. |
| 34, 187, 705 | 1 in 200 | After a ledger's rebuild, an object that was published and deleted looks lost, and queries fail. | The operator abandons it. |
| 1442 | 1 in 2,000 | Only disks showed an earlier repair, so the rebuilt ring was too old for them. | The operator repeats the repair, as the nodes ask. |

Other failures were the model's: nodes that did not read the lease, a SIGTERM that arrived after the faults had ended,
a removal whose PUT applied after that and left two running active ingesters (37123),
a check for copies that raced with a late publication, and two operators who rebuilt one manifest at once.

## Cost

On a saturated machine, a seed took 0.08 CPU-seconds with the copies, and 0.18 with the real code. Cheaper ID sets, a
reused compressor and one decoding of each ring brought that to 0.13. The rest is flat: allocation is a fifth, and the
CBOR of listings a sixth. A growing delay between read attempts gained at most 5%, and was dropped.

**Not covered.** The WAL (which has its own power-loss test), the transport, the S3 client's handling of false 200 and 404
responses, the lease's election, the probe of a node ID's holder, tenant settings, admission and the querier's cells.

## 100,000 seeds on the real code

| Commit | Failing seeds | Cause |
| --- | --- | --- |
| 8183fd3 | 5 of the 75,000 that finished | A repeated generation skipped catch-up; the controller did not publish a stop marker (3); a fault of the model |
| dc8524c | 43488 | A manifest was deleted, and two delayed PUTs recreated its marked version. The marker now has a hash. |
| dc8524c | 15984 | **Not fixed.** The ring was rolled back, and `remove-node` wrote the lost version number again. Nodes compare only numbers, so the controller keeps its own ring and changes nothing more. |

The check for one copy after a forced compaction had been skipped in every run, because the compaction's own calls counted as
publications beside it.

## 20,000 seeds with the restored faults

At `b9e7483`, seeds 300000 to 319999 pass, except 300240. The product was wrong: [a survivor was read before its copy](../bugs/replication/survivor-read-before-its-copy.md).

After that fix, seeds 500000 to 599999 pass: 20,000 each at `02b4d84`, `d68ead7`, `3d9b9d2`, `9ab2204` and `519e3fc`.
