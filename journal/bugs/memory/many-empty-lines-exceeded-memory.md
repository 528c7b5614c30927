# Pushes of many empty lines exceeded the smallest memory limit

**Found by** an independent tester (a model), on stress.

**How it showed.** Two clients with pushes of 400,000 empty lines on one timestamp took a node of 256 MiB to 288 to 318 MiB.

**Cause.** A heap profile showed three causes. A block of 256 KiB held 65,536 such entries, whose columns decode to 3 MB where a merge reserves
512 KiB. The decoder and the merge grew their entries in steps, which left several times their size as garbage. The part of a decode
beyond its class did not displace the cache.

**Fix.** A block of the fast encoding ends at 8,192 entries. The decoder grows to exact capacities and reuses its largest buffer until it is
collected, a merge sizes a batch of ties once, and the excess of a decode displaces the cache. The peaks were then 232 and 251 MiB.
A merge still held all entries of one push, stream and timestamp at once, 130 bytes each, without a reservation, and reached 257 MiB beside
heavy queries. It now ends a batch of 4 MiB within a push too, at a multiple of 8,192 positions.

**Test.** `TestBlockOfEmptyLinesDecodesWithinItsReservation` and `TestMergeBoundsABatchOfOnePushOnOneTimestamp` in `internal/block`, and `TestDecodeOfManyEntriesAllocatesWithinItsEstimate` in
`internal/push`.

**Cost.** Unpublished lines of under 32 bytes make up to 8 times as many blocks. The format is unchanged. If such a push is in two
sources, a merge reads it [up to four times](../ingestion/repeated-push-stalled-the-flush.md). With the first version of this fix, two copies of 400,000 lines merged in 1.0 to 1.7 s.
For 32 such pushes, `admin compact` took 21 s instead of 15 s (one run each). Beside heavy queries, the peak was 207 and 211 MiB instead of 246 MiB.
