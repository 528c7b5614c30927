# Lines that a paused or replaced node brought back stayed in the bucket and the caches

**Found by** an independent tester (a model), on deletion, and another on the known issues. After `processed`, a returning node uploaded deleted lines. They stayed in the bucket until a sweep, and in the disk caches after it.

**Cause.** Nothing looked for them after the return, and a sweep ran only the step for the tenant's objects.

**Fix.** A node that has missed a pass, or has crashed, checks the level-0 objects and sweeps the tenants with processed requests. Whoever finds an entry of such a request repeats the whole pass for its tenant.

**Remains.** An upload cannot be fenced, so the text is stored for some seconds. A PUT that arrives still later waits for the sweep or the garbage collection.

**Cost.** While processed requests exist, a start after a crash reads the footers of all level-0 objects and sweeps their tenants.

**Test.** `TestReplacedNodeErasesItsWALWhenItReturns`, `TestLateUploadOfDeletedLinesIsHiddenAndSwept`.
