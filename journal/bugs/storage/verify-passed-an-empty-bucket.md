# `verify --bucket` passed an empty bucket, and failed a restored copy

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** On a mistyped prefix it printed "Problems 0" and exited with 0, so a job that checks a backup passed although
nothing was copied. After `admin restore`, and before any node had started, it reported the lease as missing. 7bdbd10 does both.

**Cause.** Nothing required a cluster to exist. The check of the ring required a lease, which a restore deletes.

**Fix.** The command fails if the bucket has neither a cluster ID nor a ring. A lease is required only once the ring lists a real
node.

**Tests.** `TestVerificationFailsOnAnEmptyBucketAndPassesOnARestoredCopy`.
