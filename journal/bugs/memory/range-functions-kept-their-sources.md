# A metric query kept the sources of each range function

**Found by** an independent tester (a model), on memory under load.

**How it showed.** One query that adds 24 `count_over_time` over 19,500 objects took an idle node of 256 MiB to 393 MiB. The same
functions as separate queries took 119 MiB.

**Cause.** A query reserves memory for one list of sources. Each finished partial aggregate kept a checkpoint closure that referred to
its leaf's whole state, including the snapshot.

**Fix.** The closure refers only to a separately allocated function variable.

**Test.** `TestFinishedRangeFunctionReleasesItsSources`.
