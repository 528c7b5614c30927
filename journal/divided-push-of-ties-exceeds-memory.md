# Paging through a large push on one timestamp exceeds the memory limit (open)

**Found by** an independent tester (a model), on the fix that removes many copies on one timestamp in linear time.

**How it shows.** Three pushes of 500,000 short lines on one timestamp, each sent once, to nodes of 256 MiB. While four clients read a page
with `skip`, the nodes reached 283 to 333 MiB in 2 of 2 runs. With eight clients and four tenants they reached 369 MiB. The same lines in pushes
of 50,000 took 159 MiB.

That fix caused this: before it, the first case took 199 MiB, and 10 s instead of 33 to 37 s. The last release took 598 MiB, for another cause.

**Cause.** The distributor divides a push into records of 2 MiB, and each record is a source of the merge. `compareAttempts` takes the parts
for unequal attempts, so `loadTieEntries` builds a table of all the push's entries, which `mergeWindow` does not reserve. Rebuilding such tables
also slows a flush: with 600 or 1,200 alternating copies of three such pushes, a stop took 16 to 29 s. In one of those four runs the nodes logged
`acknowledged lines may be lost`, but no run lost a line.

**Suggested fix,** from the tester and not tried, for lack of time. In `compareAttempts`, join the parts that have one arrival and disjoint ranges
of positions into one attempt, by adding their sums. A divided push and its resends then need no table. Otherwise, reserve the table.

**Test.** `TestMergeOfADividedPushOnOneTimestampHoldsNoTableOfItsEntries` in `internal/block` is expected to fail. It counts the table's elements.
