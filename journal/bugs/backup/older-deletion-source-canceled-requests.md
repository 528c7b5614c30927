# An older `--deletions-from` canceled the backup's delete requests

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A restore of a daily backup, with the weekly one as the source, exited with 0 and showed deleted lines. An unrelated
cluster was accepted too.

**Cause.** Each cancelable request that the source lacked counted as canceled, and neither the versions nor the clusters were compared.

**Fix.** The restore refuses a source whose settings have a lower version. One with another cluster ID must have all tokens of the
backup, and share a token or name the backup's cluster as the source of its move or restore.

**Cost.** Without any token, a cluster after two moves, or a backup of a moved one, is refused as a source.

**Tests.** `TestOlderOrUnrelatedSettingsAreNotReapplied`.
