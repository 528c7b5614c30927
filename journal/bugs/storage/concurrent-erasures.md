# Concurrent erasures exhaust the conflict retries

Seed 8100273 of `TestRandomFaultsWithDeletions` fails at a626a11. It passes at aeb7c0a without a fix.

Other nodes were still committing and collecting when the test's last erasure ran. Each pass of an erasure closes the tenant's epoch, which invalidates the
uploads of the others. The last erasure got `ErrUploadAgain` six times and `ErrSuperseded` twice, committed no removal, and reached `catalog.MaxAttempts`.

This is open. The service starts passes only on the erasure owner, and repeats a failed pass with a backoff while the lines stay hidden.
Resetting the count after progress would not help, since this purge removed nothing. A higher limit only makes the failure rarer. A backoff between attempts
is the next thing to try. `TestPurgeSucceedsAfterRepeatedConflicts` is the expected failure.
