# A crash in a large zone refilled an allowance

**Found by** an independent tester (a model), on 54 nodes.

**How it showed.** After the crash of one node, two refused tenants stored 19 to 39% more than their limit allowed.

**Cause.** The next distributor had had no traffic of the tenant. The forwarding nodes adopted its full copy of the allowance, and thereby forgot theirs.

**Fix.** A node that has refused the tenant sends its tokens with a forwarded push. A distributor that does not know of a refusal lowers its own to those,
and passes them on in its next renewal.

**Cost.** A new field of the forwarded push, which needs cluster version 2.

**Test.** `TestForwardedPushDoesNotRefillTheAllowanceOfARefusedTenant`. The tester's script passes; before the fix, it showed 139% of the limit.
