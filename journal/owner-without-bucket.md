# A node that had lost the bucket kept its storage jobs

**Found by** the author of the failover of jobs (a model), by reading, and shown by an independent tester (a model), on the storage fixes.

**Symptom.** One node got errors from the bucket. A repaired tenant's queries stayed at 503 on the healthy nodes, because nobody published its deferred sections.

**Cause.** The next owner takes a job only if the earlier ones fail a probe. The probe was an empty task, which never used the bucket.

**Fix.** The probe reads the bucket, unless one has succeeded on that node within 10 s. A node that can read but not write still keeps its jobs.

**Test.** `TestJobsOfAnOwnerWithoutTheBucketRunOnTheNextOne`.

**Cost.** At most about one GET in 10 s on a probed node. The task's RPC message has a new field.
