# `--deletions-from` guessed why its source lacked a request

**Found by** an independent tester (a model), on the operator's tools.

| The source | Result |
| --- | --- |
| Had lost the request in `repair-settings` | The restore dropped the request, and its lines returned |
| Was a restore that had applied the cancellation | The request returned, and erased its lines |
| Had deleted the tenant, and had moved | A false refusal |

**Cause.** Any cancellation by the tenant, and any eviction in its page, counted as that of the request, and nothing else did.

**Fix.** A cancellation records the request's ID. A restore and a repair copy the records of canceled and of forgotten requests. A missing request needs such a
record, or a later deletion of its tenant. Otherwise the restore refuses the source. With `--force` it omits the request and suspends the tenant, so that the
lines are neither erased nor served before the operator has decided.

**Cost.** A source also needs `--force` if the record was evicted, or if an earlier release has canceled the request.

**Tests.** `TestRequestThatARepairHasLostIsNotTakenAsCanceled`, `TestRestoreAndRepairKeepTheRecordOfACancellation`.
