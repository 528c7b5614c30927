# A tail omitted a retry that was merged with its failed attempt

An independent tester (a model), on histories of requests, cut a node off, so that a push through it got 503. A minute later the retry got 204, while
the tail was disconnected or paused. The node returned, and a compaction ran. The tail then neither sent nor reported the 100 lines.

**Cause.** A merge keeps the earliest arrival of an entry, here that of the attempt that no tail could see. It was before the tail's position.

**Fix.** A merge also keeps the distance to the latest arrival, `Entry.ResendDelay`, and a tail selects by that arrival. The order of equal timestamps
still follows the earliest. To hold the position back while a replica is unreachable was rejected: each reconnection would replay the whole outage.

**Test.** `TestFollowerFindsARetryThatIsMergedWithItsFailedAttempt`. Rounds of large tenants [still omit the later copy](../../decisions/tail-completeness.md#what-remains).

**Cost.** An entry has 8 more bytes in memory and in replies between nodes. A block with a merged copy has one more column, which earlier
releases cannot read. Other blocks are unchanged.
