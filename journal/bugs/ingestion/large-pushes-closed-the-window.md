# Two tenants' large pushes closed the push window

**Found by** an independent tester (a model), on stress.

**How it showed.** While two tenants sent pushes of 490,000 streams, another tenant's push of one line took 1.3 s on a node with idle cores.

**Cause.** Each tenant counted for up to three quarters of the window, so any two large pushes filled it, also while they waited to be decoded.

**Fix.** For an ordinary push, the oversized pushes of all tenants together count for three quarters. Admitting the first push of every
tenant would have ended the flow control of a node with thousands of tenants.

**Test.** `TestOversizedPushesLeaveRoomForOrdinaryOnes` in `internal/write/admission`.

**Cost.** Under overload by large pushes, a quarter more can be in progress.
