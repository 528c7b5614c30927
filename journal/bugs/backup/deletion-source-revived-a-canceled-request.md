# `--deletions-from` an earlier branch revived a canceled request

**Found by** an independent tester (a model), on restores and deletions. The source was a restore of a backup from before a cancellation. The restore of a later backup
took the canceled request from it, and 5 of 10 lines were erased.

**Cause.** The source's restore had raised its version, and the comparison examined only the backup's requests.

**Fix.** The restore refuses a source with a request whose cancellation the backup records. A backup has no such record after 128 later cancellations in the tenant's
group, or if an earlier release has canceled the request.

After a cancellation by `b4d8a7ee`, 5 of 10 lines were therefore still erased. The restore now also refuses a source with a request that was created before the backup's
start, if the backup lacks it and does not record that it has expired. With `--force`, it omits the request and suspends the tenant.

A third tester (a model) showed a regression of that: a request that waited for a slow PUT throughout a backup made the restore refuse the original cluster. That cluster is no earlier branch, so it is
now exempt (`TestOriginalClusterSuppliesARequestThatItHasCommittedAfterTheBackup`, which failed without the fix).

**Cost.** A request that another branch has received before the backup, or a moved cluster within the second of its start, needs `--force`, and must be repeated. The check compares the clock of a node with that of the backup
command. If the latter is behind by more than the request's age, only the record prevents the revival.

**Tests.** `TestLaterSettingsMustLackARequestThatTheBackupHasCanceled`, `TestDeletionSourceDoesNotReviveARequestWithoutARecordOfItsCancellation`.
