# `--deletions-from` a restore of an earlier backup dropped a delete request

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Backup 1 was restored as an interim cluster, in which a tenant canceled a request. A restore of backup 2 with that
source exited with 0, and showed the lines of another request, which only backup 2 had. The former bucket of a finished move, which
lacks all later deletions, was accepted too.

**Cause.** A request that the source lacked counted as canceled after any cancellation of its tenant at a higher version of the settings.
The versions of two branches cannot be compared.

**Fix.** A source with another cluster ID must have the record of that request's own cancellation. That also covers a backup, a move or a
salvage of the interim cluster, whose identity does not name the earlier backup. A bucket with a move marker is refused.

**Cost.** A true descendant needs `--force` if an earlier release canceled the request, or if the record was evicted or lost in a repair.

**Tests.** `TestDeletionSourceMustRecordEachCancellation`, `TestFormerBucketOfAMoveIsNoDeletionSource`.

**A remainder.** A second tester repeated an open-ended request between the two backups. The interim cluster had its earlier end, which the restore took, so seven deleted lines
returned. Such a source is now refused as older, also with `--force` (`TestDeletionSourceMustHaveEachExtensionOfARequest`, which failed without the fix). A source of
an earlier branch could also [add a canceled request](deletion-source-revived-a-canceled-request.md).
