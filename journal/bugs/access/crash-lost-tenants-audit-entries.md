# A crash lost tenants' latest audit entries

**Found by** a review of the documents (a model). After a delete request and SIGKILL, `admin audit` lacked the request.

**Cause.** Tenants' entries were saved once a minute, so that tenants could not create many objects.

**Fix.** Each entry is saved before its response. The saves of one minute extend one object of up to 64 KiB by conditional PUT, and
concurrent requests share a PUT.

**Remains.** A crash between the change and the save, or a bucket that takes over a second, leaves only the node's log line.

**Cost.** One PUT for each change of rules or delete requests, and up to a second of its latency. Audit objects are no longer immutable.

**Tests.** `TestAuditEntryOfATenantSurvivesACrash`, `TestSavesOfOneMinuteShareAnObjectThatADelayedPUTCannotShorten`,
`TestSavesDoNotRefillTheQuotaOfATenant`.
