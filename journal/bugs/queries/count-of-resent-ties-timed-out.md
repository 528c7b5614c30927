# A count of many resent lines on one timestamp got 504

**Found by** an independent tester (a model), on the core, who tried the [earlier fix](count-of-many-equal-timestamps.md).

**How it showed.** 2,000,000 lines of one stream and timestamp were sent twice. On idle nodes of 256 MiB, `count_over_time` got 504
after 60 s. Statistics and volumes share that code.

**Cause.** The entries were divided into shards by a hash of their lines, so each shard read all lines. The number of shards grows
with the entries, so the work was quadratic.

**Fix.** Shards are ranges of origins. Entries that share a timestamp have the origin of their push, and a push is contiguous in an
object. Workers cache the origins of each block, and skip the blocks of other shards. The hash only divides one origin. The count
now takes 26 CPU seconds.

**Test.** `TestCountOfResentPushesWithOneTimestampScansEachLineFewTimes`.

**Cost.** The request and the reply of a metric task have new fields. The work is still quadratic in the lines that have one origin,
which the size of a push bounds unless each line came alone with a fine clock. Each shard still reads the origins of all unflushed
records. [Small pushes needed another fix](count-of-ties-in-small-pushes-times-out.md).
