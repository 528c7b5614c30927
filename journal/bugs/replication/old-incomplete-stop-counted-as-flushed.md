# An incomplete stop of an earlier release counted as flushed

**Found by** an independent tester (a model), on the fixes for the ring.

**How it showed.** Nodes of 7bdbd10 stopped while the bucket refused their flush. After an upgrade and a rebuild of the ring, the
recovery did not wait for them, and queries answered 200 without their lines.

**Cause.** A stop recorded only that it was incomplete, in a field that earlier releases do not write.

**Fix.** A stop records that it is complete.

**Tests.** `TestStopOfAnEarlierReleaseIsNotComplete`.

**Cost.** After a rebuild, a node that last stopped under an earlier release must be started or declared lost.
