# A count of millions of resent ties from small pushes gets 504

**Found by** an independent tester (a model), who tried the [earlier fix](count-of-resent-ties-timed-out.md).

**How it shows.** 3,500,000 lines of one stream and timestamp were sent twice, in pushes of 100 lines. On nodes of 256 MiB on a busy
machine, their count got 504 after 60 s. With 2,000,000 lines, or with pushes of 10,000, it succeeded. No count was wrong.

**Cause.** A shard is a range of origins, and origins are hashes. A block of small pushes has hundreds, so nearly every shard reads
nearly every block. Likewise, the shards that divide one origin by hash each read all its lines. The number of shards grows with the
lines, so the work is quadratic in both cases.

**Not fixed, and no fix was tried.** Caching the rows of each origin would still decode each block for each shard. Shards that follow
the stored order would separate the copies of an entry, which differ in arrival. Linear work needs one pass that distributes the entries
to their shards. There was no time to test such a change, and a mistake in it would turn a reported timeout into a wrong count.

**Test.** `TestWorkOfACountIsLinearInResentTies` is expected to fail. In both cases, each of 2,000 lines is scanned about 25 times, and
each of 8,000 lines about 90 times.
