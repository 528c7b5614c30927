# A node that had lost the bucket kept its storage jobs

**Found by** the author of the failover of jobs (a model), by reading, and shown by an independent tester (a model), on the storage fixes.

**Symptom.** One node got errors from the bucket. A repaired tenant's queries stayed at 503 on the healthy nodes, because nobody published its deferred sections.

**Cause.** The next owner takes a job only if the earlier ones fail a probe. The probe was an empty task, which never used the bucket.

**Fix.** The probe reads the bucket, unless one has succeeded on that node within 10 s. It also sends a conditional PUT that cannot apply, so a node that
can read but not write fails it too. The node that divides the tenants among their owners probes itself as well.

**Tests.** `TestJobsOfAnOwnerWithoutTheBucketRunOnTheNextOne`, `TestJobsOfAnOwnerThatCannotWriteRunOnTheNextOne`.

**Cost.** At most about one GET and one refused PUT in 10 s on a probed node. The task's RPC message has a new field.
