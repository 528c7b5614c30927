# A stalled disk blocked queries, flushes and rounds in the disk cache

**Found by** an independent tester (a model), on histories of requests under faults.

**How it showed.** With the file system of one node frozen, queries through the other nodes got 504 after 60 s, although the
bucket and the other replicas had everything.

**Cause.** Tasks, flushes and rounds read and wrote the cache's files on their own goroutine, without a timeout.

**Fix.** Each file operation runs on one of at most 16 goroutines, and its caller waits for at most 2 s. While an operation is
overdue, every read is a miss and every write is skipped at once. Deletions are repeated later. The goroutine copies through
its own buffer, so it cannot touch the memory of a caller that has returned.

**Test.** `TestStalledDiskIsAMissAndRecovers` in `internal/query/diskcache`.

**Cost.** One more copy in memory of each cached byte that is read or written, and a goroutine for each operation.
