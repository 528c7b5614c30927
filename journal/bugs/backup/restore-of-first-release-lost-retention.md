# A restored backup of the first release expired lines after 30 days

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** The original had `retention: 90d` in `--config`. The restored nodes started as documented, without that file, and
answered 200 with 0 of 100 lines that were 60 days old. No `--confirm` was needed.

**Cause.** The first release recorded no retention in the bucket. The suspension of an upgrade ends when all nodes of the ring have
recorded their files, but the nodes of a restored ring are not those of the original.

**Fix.** If a copy has no recorded retentions, or was taken during that suspension, `admin restore` sets the suspension `repair`, which
only `admin tenant apply-retention` ends, and says so. `docs/backup.md` gives the restored nodes the original's `--config`, since the
other limits of that file are in no backup.

**Test.** `TestCopyWithoutRecordedRetentionsExpiresNothingUntilTheyAreApplied` in `internal/tenant`.

**Cost.** Such a restore takes one more command before lines expire.
