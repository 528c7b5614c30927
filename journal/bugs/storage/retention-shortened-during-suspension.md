# `tenant unset` during a suspension deleted lines without `--confirm`

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** During the upgrade, `tenant unset` exited with 0 and showed `200y`. When the suspension ended, the retention
was 30 days instead of a year, and compaction deleted the older lines. `tenant set retention=1d` needed no confirmation after a
repair either.

**Cause.** `checkNotShortened` compared only the retentions under the suspension.

**Fix.** It also compares those that apply afterwards.

**Tests.** `TestChangeThatShortensARetentionAfterASuspensionNeedsConfirmation`.
