# A running push was stored after the erasure

**Found by** an independent tester (a model), on disk faults, but without one. A push of 12 MB was being decoded when a cancel period ended.
The request became `processed` with those lines in every WAL.

**Cause.** A push reads the deletions once, and a pass did not wait for the pushes that had read them.

**Fix.** In the first step of a pass, each node confirms its settings and waits for its running pushes.

**Cost.** Each push takes a mutex once. A pass calls every node once more, and waits for up to 7.5 s.

**Test.** `TestWaitForRunningPushesWaitsForAnAppend`.
