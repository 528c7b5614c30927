# `admin compact` never returned while a level-0 object was missing

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** With one unpublished level-0 object deleted, the command printed nothing for 400 s, and compacted no tenant. It
is the first documented step of abandoning such an object. 7bdbd10 does the same.

**Cause.** The publication lists the bucket, so it succeeded. The command then waited for the replicas to drop their notices, with
a timeout only after a failed publication.

**Fix.** It first lists the notices, and fails with the key of one that the ledger lacks after the publication. It still compacts
every tenant.

**Tests.** `TestCompactAllNamesAMissingLevel0ObjectAndCompactsTheRest`.

**Cost.** One call to each ingester, and one read of each ledger, for each forced compaction.
