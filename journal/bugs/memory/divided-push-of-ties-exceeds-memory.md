# Paging through a large push on one timestamp exceeded the memory limit

**Found by** an independent tester (a model), on the fix that removes many copies on one timestamp in linear time.

**How it showed.** Three pushes of 500,000 short lines on one timestamp, each sent once, to nodes of 256 MiB. While four clients read a page
with `skip`, the nodes reached 283 to 333 MiB in 2 of 2 runs. With eight clients and four tenants they reached 369 MiB. The same lines in pushes
of 50,000 took 159 MiB.

That fix caused this: before it, the first case took 199 MiB, and 10 s instead of 33 to 37 s. The last release took 598 MiB, for another cause.

**Cause.** The distributor divides a push into records of 2 MiB, and each record is a source of the merge. `compareAttempts` took the parts
for unequal attempts, so `loadTieEntries` built a table of all the push's entries, which `mergeWindow` does not reserve. Rebuilding such tables
also slowed a flush: with 600 or 1,200 alternating copies of three such pushes, a stop took 16 to 29 s. In one of those four runs the nodes logged
`acknowledged lines may be lost`, but no run lost a line.

**Fix.** An entry has one position in all attempts of its push, and arrivals change only at the borders of records. `loadTieRanges` verifies
the former, and keeps the arrivals of a few ranges of positions, which are never evicted. Joining only disjoint parts, as the tester suggested,
would have left the table for a failed attempt that lacks some records. The cases above now peak at 203 and 198 MiB, the first takes 7 s,
and the stop takes 1.2 s (one run each).

**Test.** `TestMergeOfADividedPushOnOneTimestampHoldsNoTableOfItsEntries`, `TestMergeOfPartialAttemptsOfLargePushesEqualsReference`
and `TestMergeOfIrregularPositionsEqualsReference`.

**Cost.** During the verification, a merge holds 16 bytes for each entry of one push, without a reservation.
