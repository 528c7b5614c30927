# A former ingester kept deleted lines

**Found by** an independent tester (a model), on deletion. After a restart with other `--roles`, a request was `processed` with its lines in that node's WAL.

**Cause.** Without the ingester role, the step for the WAL did nothing and succeeded.

**Fix.** The node opens a flushed WAL and erases it, so that it stays valid for a later start with the role. With an unflushed WAL the step fails, and names the remedy.

**Cost.** After a crash and a start without the role, requests stay `received` until an operator acts.

**Test.** `TestDeletionErasesTheWALOfAFormerIngester`, `TestEraseUnusedWALKeepsUnflushedRecordsAndTheProof`.
