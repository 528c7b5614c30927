# A resend during a rolling upgrade repeated its push

**Found by** a reviewer (a model) of the [fix for changed limits](origin-depended-on-limits.md), before its release. With a raised `max_metadata_bytes`, 1,000 lines were stored twice.

**Cause.** The new content hash, and the [new rule for a fine clock](rejected-time-made-a-clock-fine.md), applied as soon as a node had the new release.

**Fix.** Both need cluster version 2. The receiving node decides, and a forwarded push carries its decision, so hedged attempts agree.

**Cost.** The old bugs remain until `finalize-upgrade`. An affected push is still stored twice if its attempts lie on both sides of that command, which restarts no node. So is a push of
JSON events or OTLP that two releases parse differently, if it is resent from one to the other.

**Tests.** `TestI1EarlierIdentityIsThatOfThePreviousRelease`, `TestI1IdentityFollowsTheClusterVersionInForwardedPushes`.
