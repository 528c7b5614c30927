# A restored cluster was ready before it answered queries

**Found by** the developers, in tests of restores.

**How it showed.** For 6 to 7 s after `/ready` answered 200, every search got 503.

**Cause.** A restored ring is recovering until it has been unchanged for 5 s, and readiness ignored that.

**Fix.** A node that starts waits for the end of a recovery, but for at most 15 s: one that needs a repair must not keep pushes and operators out.

**Cost.** A start during a longer recovery takes 15 s more, and searches then still get 503.

**Test.** `TestSalvageOfACopyOfABusyClusterKeepsEveryFlushedLine`.
`TestRecoveryDelaysTheFirstReadinessByAtMost15Seconds` checks the wait and its bound on a simulated clock.
