# One node's clock step made a healthy node unready

**Found by** an independent tester (a model), on the fixes of clocks. It was a regression of the [detection of pauses](paused-machine-keeps-its-time.md), and was never released.

**How it showed.** The bucket and one of three nodes were down. The clock of a second node stepped forward by 0.7 s, and the third became unready too.

**Cause.** The detector followed the latest peer. Without the bucket and the dead node, no clock could confirm the time after its step.

**Fix.** It follows the second latest peer, and distrusts the time only while two peers are later than it.

**Tests.** `TestStepOfTheOnlyRunningPeerLeavesTheTimeTrustedInABucketOutage`.

**Cost.** A node that a hypervisor pauses while the bucket and all but one of its peers are down keeps its old time again. It cannot tell
that from the peer's step, which is the more common fault. The README lists it.
