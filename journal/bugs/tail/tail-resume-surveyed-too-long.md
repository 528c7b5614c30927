# A resumed tail could close before its first page, at each attempt

**Found by** an independent tester (a model), on the live tail, by reading. It was not reproduced on a cluster.

**Symptom.** A resume reads the arrivals of every object since its position before its first page. If that took over a minute and a read then failed, the tail
closed, and the next connection began again.

**Cause.** Only a page counts as progress.

**Fix.** A page ends without entries after the survey of 1,024 objects.

**Test.** `TestReplayShowsProgressWhileItSurveysManyObjects`.

**Cost.** One more query for each 1,024 objects. New entries no longer overtake a replay whose survey makes progress.
