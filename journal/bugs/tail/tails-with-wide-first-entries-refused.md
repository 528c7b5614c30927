# Tails with wide first entries refused each other

**Found by** an independent tester (a model), on the [reservation of large entries](../memory/log-queries-extract-unreserved-labels.md). No release has the bug.

**Symptom.** Three `| json` tails opened together on a node of 256 MiB, each with 8 first lines of 600 KB. One got 503 in 38 of 40 rounds.

**Cause.** A tail reserves the lines of its first entries when it opens. With its labels each entry had over 1 MiB, so the tail reserved it again while
it was sent, and a tail that opened meanwhile found no memory. Shrinking the first reservation entry by entry would still exceed it at the start.

**Fix.** Up to 1 MiB of a first entry's line, the default `max_line_bytes`, does not count toward the size from which the entry needs its own reservation.

**Tests.** `TestTailsOpenWhileOthersSendWideFirstEntries`. `TestFirstEntryWithMegabytesOfLabelsIsReserved` shows that wider entries are still reserved.

**Cost.** Two first entries of a tail, the queued one and the one that is being sent, can each hold up to 1 MiB more without a reservation.
First entries to which the query adds [over 3 MiB](slow-tails-stalled-a-fast-one.md) still take memory for tails, so a tail that opens beside them can get 503, as docs/api.md states.
