# A lone tail dropped very wide entries after a pause

**Found by** an independent tester (a model), on the fix for [slow tails](slow-tails-stalled-a-fast-one.md). No release has the bug.

**How it showed.** A node of 256 MiB was paused while 30 lines with 8 MB of labels each were pushed. Its only tail, whose client read
5 MB/s, then reported 5 of them as dropped.

**Cause.** The memory for tails held one such entry, so each waited until the client had read the previous one. Those waits counted
toward the 10 s that a poll may wait for memory, although a tail that catches up gives its client 2 s for each frame.

**Fix.** Such a tail gives each entry at least 4 s, until a wait times out. Exempting only the waits for its own client was not enough:
four tails with fast clients still dropped up to 11 of 30. Now the lone tail and each of those four send 30 of 30.

**Tests.** `TestWaitsForItsOwnClientMakeNoDelayedTailDropEntries`, `TestDelayedTailsWithFastClientsTakeTurnsWithoutDrops`.
