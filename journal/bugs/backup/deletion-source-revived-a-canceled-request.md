# `--deletions-from` an earlier branch revived a canceled request

**Found by** an independent tester (a model), on restores and deletions. The source was a restore of a backup from before a cancellation. The restore of a later backup
took the canceled request from it, and 5 of 10 lines were erased.

**Cause.** The source's restore had raised its version, and the comparison examined only the backup's requests.

**Fix.** The restore refuses a source with a request whose cancellation the backup records. A backup has no such record after 128 later cancellations in the tenant's
group, or if an earlier release has canceled the request.

**Cost.** None.

**Test.** `TestLaterSettingsMustLackARequestThatTheBackupHasCanceled`.
