# An inbound block of the controller's zone left its other nodes ready

**Found by** an independent tester (a model), on the fixes of replicas and the ring.

**How it showed.** Other zones could not connect to that of the controller. The controller became unready, but its neighbor was
still ready after 55 s. Its answers were correct.

**Cause.** A check always probes the last poller. That is the former controller, in the same zone, and one success clears the
suspicion.

**Fix.** A success within the node's zone does not count if probes from two other zones have failed and no poll has arrived since
the previous check.

**Tests.** `TestInboundBlockOfTheZoneOfTheLastPollerIsDetected`.
