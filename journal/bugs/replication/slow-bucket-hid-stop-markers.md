# The controller read no stop marker from a slow bucket

**Found by** an independent tester (a model), on the fixes for the ring.

**How it showed.** With a bucket latency of 800 ms, queries still got 503 long after three stopped nodes had been replaced by three
others. Nothing was logged.

**Cause.** Since the version markers, a registration with a stop takes two requests, and both shared the 1.5 s timeout of an RPC.
The warning was suppressed because that timeout had expired.

**Fix.** The read has the 5 s of other bucket operations, and its failure is logged. A write of the ring, three requests, has 10 s.

**Tests.** `TestControllerReadsStopMarkersFromASlowBucket`.
