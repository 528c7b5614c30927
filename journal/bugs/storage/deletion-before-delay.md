# Objects were deleted before `--deletion-delay`, which broke backups

**Found by** a reviewer and three independent testers (all models), on backups, storage leads and clocks.

**Symptom.** A backup by the documented steps restored to 500 "missing from the bucket".

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| A full deletion queue deleted its oldest keys at once. | It refuses further keys. Garbage collection then runs in the next two compaction intervals, and finds them. |
| Due times followed the corrected time of day, which can step. | They follow the monotonic clock, as does the age of a cached manifest. |
| `ringlog admin compact` always sent its own default of 10 minutes. | It sends a delay only if the flag is given. |

**Tests.** `TestNothingIsDeletedEarlyAndNoKeyIsLost`, `TestCompactSendsADeletionDelayOnlyIfItIsGiven`.

**Cost.** Garbage beyond the capacity of the queue stays in the bucket for at least one more compaction interval.
