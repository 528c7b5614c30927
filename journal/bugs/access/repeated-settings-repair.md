# A repeated `repair-settings` discarded the running nodes' copy

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** After one failed attempt, the command demanded `--confirm`, and then dropped an override of 365 days.

**Cause.** The repair of version N uploaded pages of version N+2, which the next attempt took for proof of a root N+1.

**Fix.** A repair's pages have version N+1, which proves nothing new. Only its root has N+2.

**Tests.** `TestRepeatedRepairStillWritesTheCopyOfTheNode`.
