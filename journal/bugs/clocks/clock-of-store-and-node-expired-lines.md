# The clock of one machine, which ran the store and a node, expired every line

**Found by** an independent tester (a model), on clocks.

**How it showed.** That clock was 40 days ahead for 25 s. The two right nodes adopted it, refused current pushes, and compaction
deleted all published lines.

**Cause.** The vote was 5 to 4, and the bounds for validity and expiry ignored the losing side. The weights assume that the clocks
fail independently.

**Fix.** The bounds include every time that two clocks support. Default query ranges still follow the vote, which nothing can
decide in this case.

**Tests.** `TestTimeThatTwoOutvotedClocksSupportKeepsLines`. Two cases of `TestVoteSelectsTheTime` now expect the later bound,
since they are the mirror image of this one.

**Cost.** Two nodes with the same wrong time delay expiry, or admit future timestamps, on the nodes that read both.
