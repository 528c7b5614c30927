# Lines that a paused or replaced node brought back stayed in the bucket and the caches

**Found by** an independent tester (a model), on deletion, and another on the known issues. After `processed`, a returning node uploaded deleted lines. They stayed in the bucket until a sweep, and in the disk caches after it.

**Cause.** Nothing looked for them after the return, and a sweep ran only the step for the tenant's objects.

**Fix.** A node that has missed a pass, or has crashed, checks the level-0 objects and sweeps the tenants with processed requests.

**Second find.** A tester showed that a restart canceled the repeated pass, which was due only in one node's memory. Now each periodic sweep
checks the level-0 objects too, including for a previous owner's lines with timestamps after its deletion. Whoever finds an entry stores the
requests as unprocessed before it removes that. This replaces the separate mechanism for repetitions.

**Remains.** S3 cannot refuse a PUT that was signed before the deletion and names a new key. Its text stays until the next sweep or, if no manifest
lists it, the next garbage collection. Collecting in each sweep would list all objects of each such tenant.

No change of the erasure alone can prevent that: it cannot tell a crashed writer from a paused one, and waiting for a crashed one would never end. A change of every
upload could: store an empty object, read the settings, and replace that object with `If-Match`, while an erasure deletes the empty objects. That adds two sequential
requests to each flush and merge, and every reader of a listing must skip such objects. A flush would also have to filter its records, and fail while the settings are
unreadable, whereas it now needs only one PUT to make them durable. It was not attempted.

**Cost.** While a processed request exists, one node reads the footers of all level-0 objects in each sweep. A status can return to `received`,
and `resume` then gets 409.

**Tests.** `TestReplacedNodeErasesItsWALWhenItReturns`, `TestLateLevel0ObjectIsRemovedWithoutAnOperator`,
`TestRunningPassDoesNotFinishARequestThatIsDueAgain`, and `TestLateUploadOfDeletedLinesIsHiddenAndSwept` with its expected failure.
