# A step of one clock beyond the year 2157 was trusted

**Found by** an independent tester (a model), on clocks.

**How it showed.** For some seconds the node counted no lines and refused current pushes, and again after the step back.

**Cause.** Go's `time.Now` has no monotonic reading from then on, so every carried reading moved with the wall clock, and the step
was invisible.

**Fix.** Such a wall clock is never trusted, and readings that were taken meanwhile do not vote.

**Tests.** `TestSystemClockWithoutAMonotonicReadingIsNotTrusted`.

**Cost.** The node answers 503 until its clock is repaired.
