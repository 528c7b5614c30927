# Retention stopped without a node of the compactor role

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** After the only compactor was removed or replaced, expired objects stayed in the bucket, and no log line or metric showed it.

**Cause.** Only active compactors own background jobs, so no job had an owner.

**Fix.** While the ring has no active compactor, every active node counts as one.

**Test.** `TestJobsHaveOwnersWithoutACompactor`.

**Cost.** Nodes without the role spend CPU time on compaction until a compactor joins.
