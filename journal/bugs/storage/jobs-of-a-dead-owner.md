# Retention and compaction stopped for the tenants of a dead node

**Found by** an independent tester (a model), on the storage path.

**Symptom.** With one of three nodes down, 8 of 24 tenants kept their expired lines. Nothing was logged.

**Cause.** A background job ran only on its first owner in the ring. The controller keeps a dead node in the ring if too few
others remain, or during the outage of a zone.

**Fix.** A job runs on the first of its 16 owners that responds. The node that lists the tenants gives each to the owners up to
that one, and each of those calls the owners before it.

**Test.** `TestJobsOfADeadOwnerRunOnTheNextOne`.

**Cost.** One small RPC to each owner for each listing of the tenants, and up to 15 about every 15 s for the level-0 job.
