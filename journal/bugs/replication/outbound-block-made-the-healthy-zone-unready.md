# An outbound block of one zone made the healthy zone unready

**Found by** an independent tester (a model), on the fixes of the ring. It was a regression of the [fix for inbound blocks](inbound-block-of-the-controllers-zone.md), and was never released.

**How it showed.** Zone c was down, and zone b opened no connection to other zones. In 5 of 9 runs, zone a, which alone could serve, became
unready, and zone b stayed ready and answered 503.

**Cause.** Two failed probes from other zones outweighed a success within the zone, even if both came from the blocked zone. The controller in a
then gave up its lease. Its successor in b polled nobody in a, and nobody polled b.

**Fix.** The failures must come from two zones. A check asks two other zones if the ring has them, so that the random choice of peers cannot clear a fault.

**Tests.** `TestInboundBlockOfTheZoneOfTheLastPollerIsDetected` and `TestConnectivityCheckAsksTwoOtherZones`.

**Cost.** If only two zones run, an inbound block of one is the same fault as an outbound block of the other. The zone that can open connections may stay ready, and it can serve.
