# Review of structure and style

A model that wrote none of the code compared `a70f1444` with the practices of Prometheus's TSDB, etcd's raft, Pebble and VictoriaLogs,
and with the eight structural changes that a review of `0d9a875` had proposed. It read most of `query/metrics` and the retry loops, and sampled
`node`. Everything else was only searched and counted, so this says little about the correctness of other packages.

## Counts

| `cmd` and `internal`, without tests | `0d9a875` | After the changes below |
| --- | --- | --- |
| Lines | 96,500 | 137,800 |
| Comment lines (the models have 19 to 33%) | 10.4% | 10.9% |
| Lines over 120 characters | 1,969 | 3,661 |

No product file of `a70f1444` exceeded 353 lines.

## The proposed changes

| Change | State at `a70f1444` | Action |
| --- | --- | --- |
| Cluster version; one scan entry point | Done. A lint rule guards the latter. | None |
| Node modules | `module.Module` exists, but `node.services` grew from 69 to 104 methods, and held a quorum rule (T31). | The rule and the calls to all nodes are now `ring/broadcast`. 101 methods remain. |
| One memory API | `RunWithRestart` and the overflow pool replace the private loops and quotas. Eight packages still call `AddUnreservedBytes`, each with its own limit. | None |
| One versioned document | The catalog, rules and usage share it. The ring and the settings keep their own markers. | None: their stored bytes and rules differ. |
| One recovery package | `storage/repair` exists, and is tested only from other packages. | None |
| One package for exact counts | Metrics, statistics and volumes already shared one mechanism, but its decisions were mixed with its round trips. | The decisions are now `query/deduplicate`, without I/O, and with a test against a naive reference. |
| One backoff | Four loops had their own doubling formula. | They use package `wait`, with equal delays. |
| Shared test support | 15 copies of `requireNoError`, and seven of the code that opens an empty object store. | `require` and `objstoretest`. A few packages keep their old names as one-line aliases. |

## Searches

- **Copied text.** 247 pairs of at least six lines had a side that is newer than `0d9a875`. Nearly all of the first 200 were imports, constant blocks, struct
  tags, assembly prologues or the setup of tests. None was logic that two parts of the product share. The real repetition above is shorter than six lines.
- **Dead code.** `deadcode -test` found three functions, all in `experiments/`. Six functions of the product are reached only by tests.
- **Switches.** One constant was off, `isBackpressureEnabled`, and had the required explanation. The deprecated `--rpc-tls` stays, so that existing units start.
- **Names.** About 30 metaphors and everyday words were replaced, such as `verdictMaybe`, `hostileLines`, `spoil` and `suspicionSilence`. `survey` in `query/logs`,
  `WitnessedPosition`, and `drawChance` in the simulation remain.
- **Test loop.** `go test -short -count=1 ./...` took 53 s and 179 CPU-seconds on four cores with a warm build cache, in one run. It needed no change.

## Wrong guesses

- **That the whole exact count could move behind one aggregate interface.** A worker's task interleaves the comparison with summaries and two caches, in one
  message. Separating those would change the protocol, so only the parts without I/O moved.
- **That the `testCluster` types are copies.** There are eight, and they build different layers: real processes, ingesters, distributors or query services.
- **That a golden message pins all fields.** `goldentest.RequireMessage` skips unexported embedded structs. Exporting one showed that key 2 of the notices response
  had never been pinned. It is now.

## Still open

1. The protocols assert little: `replica`, `quorum`, `ring` and `catalog` have two assertions together. A new one can stop a node, so it needs fault runs first.
2. `internal/query` holds 6,700 lines of tests of its subpackages. `query/recent`, `storage/purge`, `storage/repair` and `storage/verify` have no tests of their own.
3. 75 calls of `time.Sleep` remain in 43 test files without `synctest`, up from 66. No test checks for leaked goroutines with `goleak`.
4. Clocks are still passed as 15 function fields with various names, beside `clock.Source`.
