# After a suspension, a node confirmed the old time

**Found by** an independent tester (a model), on clocks.

**How it showed.** For 3 s, queries with the default range omitted lines that were acknowledged during the suspension.

**Cause.** The retained readings of the peers and the store are carried forward by the monotonic clock, which had stood still.
They outvoted the right wall clock.

**Fix.** After a forward step, an earlier reading counts only if a later one agrees with it. Without any later reading there is no
vote, and the time stays untrusted.

**Tests.** `TestReadingsFromBeforeASuspensionConfirmNothing`.

**Cost.** After a forward step, a node that reaches neither a peer nor the store answers 503.
