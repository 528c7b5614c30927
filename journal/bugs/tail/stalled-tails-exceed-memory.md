# Stalled tails take a small node past its memory limit (fixed by b4d8a7ee)

**Found by** an independent tester (a model), on the fix for [slow tails](slow-tails-stalled-a-fast-one.md).

**How it showed.** A node of 256 MiB had 20 tails that did not read, entries of 2 to 3 MiB, and four loops of queries. It peaked
at 270 to 282 MiB with lines of control characters, against 219 MiB before that fix. With `| json` it peaked at 262 MiB, against
264 MiB before and 379 MiB on 7bdbd10.

**Cause.** Each tail may hold 4 MiB of entries without a reservation. A node has that for one tail in each 32 MiB of `--memory-limit`, but
accepts at least 20. In heap profiles of 250 MB, those entries took about 90 MB, and decoded stored lines 105 to 120 MB. A tail read
four batches of 2 MiB of records at once, and held them without a reservation while it waited for its client.

**Fix.** The records that a tail reads at once fit in its page, as those of a replay do. A page is 1/16 of `--memory-limit`, divided
by the open tails, within 1 to 8 MiB. No tail waits for another.

The table has the peak resident memory of one of three nodes of 256 MiB, with 19 stalled tails of six tenants, four loops of queries,
and lines of 1 MB. Each figure is one run. The reading tail of a seventh tenant had no drops in any.

| Entries | Lines in a push | Before | After |
| --- | --- | --- | --- |
| 3 MB, by `pattern` and `label_format` | 1 | 289 MiB | 238 and 235 MiB |
| The same | 6 | | 247 MiB |
| 2 MB, by `json` | 1 | 295 MiB | 235 MiB |
| The same | 6 | 312 MiB | 245 MiB |

**Other options.** An attempt let the cache yield to the held entries, and changed nothing (268 against 265 MiB). Reserving the
entries again would let slow tails make other tenants' tails drop lines within the default limits. Fewer tails would lower a documented limit.

**Cost.** With more than one open tail for each 128 MiB, a tail that has megabytes to read makes up to 8 times as many sequential reads.
Its throughput was not measured.

**What remains (fixed by b4d8a7ee).** A tail reads at least one whole record, and its 4 MiB of entries still have no reservation. When all seven tenants
sent pushes of 14 MB at once, the node peaked at 265 to 284 MiB, against 410 and 430 MiB before. Reading a record in pages was not tried.

**Tests.** `TestFollowerHoldsOnePageOfRecords`. `TestStalledTailsStayWithinTheirMemoryOnASmallNode`, which counts the entries without
a reservation, is still expected to fail.
