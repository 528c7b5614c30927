# A resumed tail on a slow bucket never got the lines of its outage

**Found by** an independent tester (a model), on the clients. It was a regression of the replay in the order of arrivals, and was never released.

**How it showed.** With a bucket latency of 1 s and a flush interval of 1 s, a tail was disconnected for 150 s. It then closed once a
minute with "the query exceeded the timeout", reconnected, and never printed the lines of those 150 s.

**Cause.** A task of the replay scanned its objects one after another, to know the source of each row. Each object thus cost one or two round
trips to the bucket, and the survey of a few hundred exceeded the timeout. A task that times out returns nothing, so each attempt began again.

**Fix.** A task scans the blocks of all its objects at once, as other queries do, and finds a row's source by the index of its block.

**Tests.** `TestReplayNeedsNoBucketRoundTripForEachObject`. Its 180 objects took 175 consecutive round trips, and now take 7.
