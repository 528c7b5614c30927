# Open work on the main job

The state after [the production run of 4ea045b6](measurements/full-size-several-owners.md), by expected gain. The named decisions have the figures.

## Write path ([slices](decisions/slices.md), [their coordination](decisions/slice-coordination.md), [table nodes](decisions/table-nodes.md), [spare objects](decisions/spare-objects.md))

1. Only 37 to 84% of the sliced lines of a burst are committed within 5 s. The largest tenant's share is unknown, because the benchmark's records drop the tenant label of `ringlog_ingester_sliced_entries_total`. A slice with copies still takes two or more cycles of the owner.
2. The owner's cycle is a validation and about five bucket round trips in series. The next validation could run during the PUT.
3. A tenant that sends under 3.2 MB/s to a partition waits up to 10 s for its slice to fill.
4. A commit with an unknown outcome encodes its slices again. Uploading the same bytes under new keys would do.
5. Standbys double the memory of the tables, also on three nodes with many large tenants. A shortage shortens both horizons alike, and began near the end of a full burst.
6. Entries over 5.5 minutes late, and a tenant's lines before it counts as large, stay unchecked until compaction.

## Compaction and the catalog ([compacting slices](decisions/compacting-slices.md), [catalog](decisions/catalog-at-full-size.md))

1. Tenants below 3 MiB/s are 41% of the load, and are written about five times. Give slices to smaller tenants: it also saves their flush and publication, 7% of the CPU time in the burst.
2. No run at full size was long enough for a join, which takes about 20 µs of each sliced line, or for a tiered merge.
3. Spare runs are merged one at a time on the owner, and each step lists 16,384 objects.
4. At full size, 310 MB/s of reads remain that no search makes. Count the publications that miss the disk cache, and the objects that workers prefetch.
5. The memory of a collection, 8 bytes an object, is not reserved. The arrivals of a tenant that never had a manifest are not collected.

## Log searches ([partition tasks](decisions/partition-tasks.md), [owners](decisions/query-owners.md), [gate](decisions/query-gate.md), [sketches](decisions/encoder-sketches.md))

In the production burst of 4ea045b6, no probe failed, but text searches took 1 to 6 s at the median, and searches had 57 slots.

1. Most of that was the manifest: a quarter of the slow searches waited 2 s for copies of its pages. The two fixes for that have not run at full size. Find which commits rewrite so many leaves.
2. Partition tasks take 0.5 s, and then objects 0.3 to 1.3 s, so a p99 of 1 s needs one round trip for both: a root that is fixed first.
3. Searches read the bucket 3,300 times a second. Tasks on objects were hedged 37 times a second, two thirds because their node had just become avoided, and each hedge reads cold copies.
4. A partition with two slow replicas delays every query of its tenants.
5. On saturated nodes, a count outlasts its records, lists again, and holds its permit until it times out.
6. Each tail lists and reads by itself, 2 MiB a batch and 4 batches at a time, so by arithmetic none can follow the burst. Rules with one selector share no work.

## Counts ([counts of a burst](decisions/counts-of-a-burst.md))

1. In the production burst, counts took 3 s and then 34 s at the median, and 7 to 43% failed. They have one owner. `ringlog_querier_count_phase_seconds` shows which fan-out sets the tail.
2. A count waits for a listing, for all table nodes, and for tasks that each call all table nodes again. The tasks could scan while the tables begin. A call of a table cannot be hedged without standby tables.
3. The owner still passes over each object, at 1.5 µs, and lists each record. Deltas, totals on the owner and partition tasks for counts are not built.
4. A first filtered count costs 65 ns a line. Statistics, volumes and queries with several leaves or passes use no subqueries.

## Push path ([slow machines](decisions/one-list-of-slow-machines.md), [backlog limit](decisions/backlog-limit-by-growth.md), [refusals](decisions/refusals-before-the-body.md))

1. The production burst still gets 429 for 0.05% of its pushes, and other tenants' p99 is 0.21 to 0.47 s. A node that cannot carry its share refused at each return from a congestion; the fix came after that run.
   Next, rank such a node among the outliers, whose list is mostly full, and let a burst window that alone is slow not yield.
2. A threefold overload of the links gives other tenants a p99 of 1.4 to 4 s, and agents that neither obey `Retry-After` nor queue still collapse them.
3. An overload's goodput is 79 to 91% of its peak, which includes the 6 s of backlog before the limit. Limited nodes forward pushes that their targets then refuse.
4. After a cold restart with a backlog, the large tenant's searches fail until the catch-up ends. The scenarios `rolling-restart` and `agents-return` were not run with slices.
5. [A line costs 61 µs](measurements/cost-of-a-line.md) instead of 40, a push of three lines 4.6 ms instead of 1, and a one-line push 275 µs instead of 60. The largest steps left are slices
   for tenants below 3 MiB/s, a longer [alignment](decisions/aligned-appends.md) at a higher p99, and [two copies](decisions/third-copy-as-a-hedge.md).

## Web page

- LogQL has no filter for "the line or any metadata", so in over 500,000 lines the page searches an ID under at most six metadata names ([decision](decisions/finding-a-burst.md)).
- `/patterns` makes 32 to 64 log queries in sequence, and the page asks for two periods. Neither it nor the start page has run on a large cluster.
- An ID that `trace_id` has is not also found in uppercase, inside `traceparent`, or under a metadata name that some line has as a field. The page does not say so.
- A field that both parsers find is counted with `| json | logfmt`, which also counts `name=value` inside a JSON string.
- One JSON message with optional fields has a pattern for each shape. Lines with one timestamp are sampled in the order of their streams.

## Retention ([cutoff](decisions/retention-cutoff.md))

- Unmeasured with 30,000 tenants: the import of the manifests' expiries after `finalize-upgrade`, and the first expiry of each tenant, which changes the settings.
- A re-created tenant keeps its ID. The entry says what an internal one needs first.
- The table simulation's own slice writer makes objects that span midnight, whose merges are refused. It should split them by day.

## Ingestion rules ([decision](decisions/ingestion-rules.md))

- A tenant whose rule saturates every core doubles the median latency of other pushes. A cap on the slots of class `HeavyPush` for such a tenant would be the next step.
- The daily limit and the rules have run on 3 or 4 nodes only. A new coordinator of a limited tenant reads one counter object of each process, with a growing interval.
- Only an operator sets rules. A tenant's own token cannot, and a selector still cannot limit a token's pushes.

## Rules ([outbox](decisions/rule-outbox.md))

- 1,000 alert rules should fire within 90 s. With 100 groups at 1 minute, 100,000 lines/s and three nodes on an overloaded machine, one run had
  all after 81 s, and one had 898 after 91 s, with 2,000 more evaluations of unknown cause. None failed. Rules share no scan.
- By reading, rules stop for a whole outage of the bucket if their owner becomes unready for another cause than slowness, or if the outage begins during its first load.
- Rule groups take 24 KiB each from the cache, and nothing limits them once that is empty.
- An owner that fails while it sends from memory leaves its successor to repeat up to 30 s of alerts and samples. The successor also lacks every change of the
  outage: with faults of the owner in outages of the bucket, all 20 seeds of the former comparison with an ideal evaluator fail, by late alerts or by ones that fire before `for`.
