# Unreadable settings stopped publications, or omitted current lines from the usage

**Found by** an independent tester (a model), on billing. After an upgrade, a 503 for the settings stopped the publication of every tenant that was ever merged. After the finalization,
damaged settings left 3,000,000 of 4,000,000 bytes of a tenant that never had a removal.

**Cause.** Such a manifest [counts as purged up to the present](returning-node-billed-deleted-lines.md), so each publication needs the tenant's deletions. It read them only from the bucket.

**Fix.** If that read fails or takes over a second, the node obtains the settings from a quorum of the replicas, as a query does.

**Cost.** While the reads stall, each such publication takes a second longer. By reading, the quorum can lack a request that was never confirmed and that a sweep has already purged.
A late copy of its lines would then count again.

**Later.** A second tester (a model) stopped two of three nodes. With slow or rejected reads of the settings, nothing was published in 60 s: the error of the quorum replaced that of the bucket.
Without a quorum, the node now reads the bucket again without that timeout, and returns its result. That costs one more read.

**Tests.** `TestBackdatedLinesAfterARebuildCountWhileTheSettingsAreDamaged`, `TestBucketDecidesTheRefreshOfDeletionsWithoutAQuorum`.
