# A kill during the start made a node distrust its intact disk

Found by an independent tester (a model), on disks.

**Symptom.** With one of three nodes gone, another was killed while it opened its WAL. Its next start needed both peers, so
pushes and queries got 503.

**Cause.** The registration got the new start token before the identity file did. Opening the WAL also removed free segments
that the inventory still named.

**Fix.** Before it registers, a start stores its token as pending, provided that the disk matches the registration that it
replaces. The next start accepts a pending token. A start that finds damage removes the pending tokens before it changes a file.
Free segments are emptied, and removed only after the new inventory is written.

**Test.** `TestStartThatEndsAfterItsRegistrationKeepsTheProofOfAnIntactDisk`.

**Cost.** One more write of `identity` at each start.
