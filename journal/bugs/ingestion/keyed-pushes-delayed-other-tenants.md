# Keyed pushes without timestamps were refused, and delayed other tenants

**Found by** a reviewer (a model) of the [fix for their resends](keyed-resend-without-timestamp.md), before its release. With a bucket latency of 100 ms, a quarter of 600 pushes a second got 503.
With a paused bucket, another tenant's Loki pushes took 1.9 s, and some were refused.

**Cause.** A tenant had 16 PUTs at once, and a push waited for them inside the node's admission window.

**Fix.** The node that decodes the push returns its hash. The receiving node leaves the window, resolves the time, and routes the push again. The PUTs have their own window of 6 MiB, which
tenants share fairly, and their own connections, so they delay no flush. After 2 s without any answer, all but one fail at once, so that their bodies do not fill the memory.

**Cost.** Such a push is forwarded twice. One node takes 144 of a tenant for each round trip to the bucket. With a hard limit below 2,304 open files for each endpoint, the other two connection pools are smaller.

**Tests.** `TestI9PushesThatWaitForTheBucketLeaveTheWindowToOthers`, `TestCallsFailAtOnceWhileTheBucketDoesNotAnswer`.
