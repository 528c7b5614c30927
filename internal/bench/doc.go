// Package bench drives a workload against a Ringlog cluster or VictoriaLogs, checks every answer against the record
// of what was sent and acknowledged, and reports cost and latency. docs/benchmarking.md describes the method.
//
// # Workloads
//
//   - Varied lines (varied-*, small, test-scale) are nested JSON, logfmt with SQL, access lines with query strings and
//     Java stack traces, with 27 templates in each service. Some services have structured metadata or millisecond
//     timestamps. A tenth of the pushes are JSON, half have no Idempotency-Key, 2% are 15 s late, and 0.5% up to 5
//     minutes. In an open loop, 2% are sent again after their acknowledgement.
//   - Regular lines (mixed, long, bulk) have three templates in all. Long ones compress twice as well as varied ones.
//   - Wide lines are, in about equal numbers, JSON with 30 to 60 fields, logfmt, access lines, and OTLP records with 10
//     attributes and 13 resource attributes.
//   - Tenants (tenant-0 is the largest) have Zipf-distributed shares of the traffic and the streams. Half of a tenant's
//     lines are Zipf-distributed over its streams, and half are uniform. Streams have eight Kubernetes-like labels.
//   - A closed loop has --concurrency clients that push as fast as they are answered, with baselines high enough to
//     refuse nothing. It sends no searches during the load, so its CPU time is that of the write path.
//   - An open loop (--rate) sends on a fixed schedule, and counts latency from the scheduled time. Each tenant's
//     baseline is its ordinary rate. Its searches count toward its CPU time.
//   - A request begins at a random node. After a failure, or --attempt-timeout for a push, it moves to the next node,
//     with backoff. An expected 429 is retried only with --agent-backoff.
//
// # Compaction and reports
//
// --background-compaction, the default of a closed loop on local servers without a suite, makes the nodes publish and
// merge as in production. It backdates the lines by two days, sets --publish-interval=10s, --compaction-interval=3s and
// --deletion-delay=3s, and waits until uploads stop. With --urls, set those timers yourself. Without it, /admin/compact
// writes the final form in one pass, which costs less.
//
// --by-window and --by-node divide the table by time and by the node of the first attempt; a load of over 5 minutes is
// always shown for each 5 minutes. --from, --to and --exclude-nodes restrict the table. --report FILE saves everything
// as JSON, and ringlog-bench report FILE... prints saved reports again with these flags.
//
// # Search suite
//
// --suite measures searches over all lines of the largest tenant, after the load and after compaction. On wide it is on
// by default, with 33 queries: line filters, every parser, unwrap, metadata, IDs, the label endpoints, and ringlog
// query of all logfmt lines. That one includes the CPU time of the command; VictoriaLogs returns them unsorted, and its
// client is not counted. Other workloads have six, and on compacted data local servers are restarted before each.
//
// First is a search's first execution. Warm is the median latency and the mean CPU time of its repetitions for
// --suite-duration; on wide, they use no cached result. CPU time has a resolution of 10 ms for each process.
//
// month has six long-range searches, and also prints their GETs and bytes. Each starts on restarted nodes with empty
// disk caches. Warm is the median of five repetitions: with a new word or ID, or for the dashboard one step later, with
// new lines. Pass --objstore-latency 35ms for realistic cold times.
//
// # Other runs
//
// With S="--workload test-scale --nodes 10 --objstore-latency 20ms":
//
//	Steady load         $S --duration 10m
//	A fault             $S --duration 2m --fault kill:3@40s+40s --exclude-nodes 3 --by-window
//	A tenfold burst     $S --duration 320s --burst 10 --from 20s
//	An excessive burst  $S --duration 90s --burst 20 --from 30s
//	Isolation           $S --duration 2m --burst 10 --heavy-queries 100 --probe-rate 50 --from 20s
//	Overload            $S --duration 80s --burst 10 --burst-tenants 30 --hot-streams 0 --by-window
//	Rules               --workload small --nodes 6 --duration 2m --rules 30000
//	Small pushes        --workload small --nodes 6 --lines-per-push 5
//	Tiny streams        --streams 10000000 --zipf-fraction 0 --lines 3600000
//
// The burst and the heavy queries begin at --noise-start (20 s). Only bytes count toward a baseline, so --rate scales
// the baselines along with the traffic. --serve-arg passes a flag to every node.
//
// # Several machines
//
//   - The output directory gets logs, reports, profiles, and the record of package machine.
//   - The script's --fault kill:2@120+60 kills node 2 for a minute; the other actions are pause and half-cpu. Generators
//     log the nodes of the largest tenant's shard.
//   - --read-rate, --probe-rate, --heavy-queries, --hot-streams and --verify-lines apply to each generator. Other rates
//     are totals.
//   - Each generator writes to all tenants, on streams with its own cluster label, and verifies its own lines.
//     Generators wait for each other between stages.
//   - Generator 0 also measures, flushes and compacts the servers, and sends the incident searches. It checks those
//     against the pushes of all generators, whose acknowledgements it fetches every 100 ms.
//   - By default every generator counts every tenant, so that work grows with the square of the load. With
//     --verify-totals, one generator counts a tenant's lines by cluster and compares them with the totals of all
//     generators, which they exchange through the tenant bench-totals. Counts by service are then not checked.
package bench
