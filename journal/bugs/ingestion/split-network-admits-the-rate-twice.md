# A split network admits the rate on each side (open)

**Found by** the developers (models), in [the design of admission](../../decisions/admission-limits.md).

**Cause.** A distributor that cannot reach the tenant's coordinator has only the reports of its own side.

**No fix exists for sides without a common channel.** Each side must have a write quorum of one of the tenant's partitions. Take three histories:

1. The tenant sends 10 times its baseline to side A, and nothing to side B.
2. It sends that to B, and nothing to A.
3. It sends that to both.

A receives the same pushes and messages in 1 and 3, and B in 2 and 3. P4 forbids a refusal in 1 and 2, so both sides accept everything in 3. A fixed share for each side, or a
refusal on the smaller one, breaks P4 in 1 or 2. Accepting too much loses nothing. This case is under [Limits](../../../docs/guarantees.md#limits).

**What the other cases need.** The proof does not hold if both sides reach the bucket, or a common replica. They could exchange their reports there. The bucket would take a PUT and a
listing every few seconds from each side, and a replica a new field in each append. Both need a rule that counts no report twice when the network heals, or a tenant within
its limit is refused. Neither was built, so these cases remain a known issue.

**Test.** `TestSidesOfASplitNetworkShareOneRate` is expected to fail.
