# `token revoke --bucket` failed after a restore

**Found by** an independent tester (a model), reviewing the fixes of tenants and tokens.

**How it showed.** The documented step exited with 1 and reported a running node, although none had started.

**Cause.** The check for stopped replicas took the recovering ring of a restore for an unflushed node.

**Fix.** A ring that has only placeholders counts as stopped unless a registered node may run.

**Cost.** One more read of the ring and the registrations in that case.

**Tests.** `TestReplicasOfANewClusterAreStoppedUntilANodeRegisters`.
