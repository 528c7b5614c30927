# A backup during the first upgrade restored expired lines

**Found by** an independent tester (a model). A backup from before all nodes had left the first release was restored, and lines that a tenant's
override had hidden were visible again.

**Cause.** Such a copy lacks the retentions of the nodes' files. The restore used the suspension of a repair for that, which also covers the overrides.

**Fix.** The restore records an unlimited retention instead, which only `apply-retention` shortens. Overrides apply as in the original.

**Regression.** An independent tester (a model) found that `apply-retention` then counted as a shortening from 200 years, and kept every
delete request for that long. The placeholder is now `199y`, which differs from a file's unlimited retention, and extends no request.

**Cost.** None.

**Tests.** `TestCopyDuringAnUpgradeKeepsItsRetentionOverrides`, `TestPlaceholderRetentionOfACopyDoesNotExtendADeleteRequest`.
