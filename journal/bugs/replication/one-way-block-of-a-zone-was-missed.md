# A one-way block of a whole zone was not detected

**Found by** an independent tester (a model), on the fixes for the ring.

**How it showed.** The two nodes of one zone could not connect to other zones. They stayed ready while their queries got 503, and
kept a restarted node of another zone unready.

**Cause.** One successful probe, from the other node of the zone, cleared the suspicion.

**Fix.** A check asks the controller, and nodes of other zones if the ring has at least two.

**Tests.** `TestConnectivityCheckAsksThePollerAndOtherZones`.
