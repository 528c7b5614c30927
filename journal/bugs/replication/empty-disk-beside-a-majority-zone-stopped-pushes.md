# A failed majority zone and then an empty disk stopped all pushes

**Found by** an independent tester (a model), on two faults. `b4d8a7ee` has it too.

**How it showed.** In zones of 4, 2 and 1 nodes, the largest failed. 15 s later, the only node of another zone restarted with an empty disk. After 75 s, 30 of 30 tenants still got 503.

**Cause.** A survivor waits 15 s for a running peer before its partition is replaced. A controller that reaches a minority resigned after 10 s, and each successor began the 15 s anew.

**Fix.** While a survivor waits for a reachable peer, the controller resigns after 40 s instead. The replacement ends that state.

**Why it is safe.** No step of a placement changed, and safety does not depend on the lease.

**Tests.** `TestFailoverAfterAMajorityZoneAndThenAnEmptyDisk`, at six points of a controller's term.

**Cost.** A controller on the small side of a split keeps the lease for up to 30 s longer, if that side has a survivor and its catching-up peer.
