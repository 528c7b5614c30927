# Stalled tails take a small node past its memory limit (open)

**Found by** an independent tester (a model), on the fix for [slow tails](slow-tails-stalled-a-fast-one.md).

**How it showed.** A node of 256 MiB had 20 tails that did not read, entries of 2 to 3 MiB, and four loops of queries. It peaked
at 270 to 282 MiB with lines of control characters, against 219 MiB before that fix. With `| json` it peaked at 262 MiB, against
264 MiB before and 379 MiB on 7bdbd10.

**Cause.** Each tail may hold 4 MiB without a reservation. A node has that for one tail in each 32 MiB of `--memory-limit`, but
accepts at least 20.

**Fix.** None. An attempt let the cache yield to the held entries, and changed nothing (268 against 265 MiB). Reserving the
entries again would let slow tails make other tenants' tails drop lines within the default limits, and the `| json` case exceeded
the limit then too. Fewer tails would lower a documented limit.

**Tests.** `TestStalledTailsStayWithinTheirMemoryOnASmallNode` is expected to fail.
