# A data directory restored over itself counted as the same disk

Found by two independent testers (models), on disks and on recorded histories.

**Symptom.** A running node's directory was copied. After more pushes and a crash, it was restored with `cp -a BACKUP/. DIR`.
The node caught up from the one peer that had missed those pushes, and queries answered 200 without them.

**Cause.** The only evidence was the inode of `wal/marker`, which a restore in place keeps.

**Fix.** A start also compares the marker's modification time and the inode of `wal/position`, which every commit overwrites.
It requires that file's change time to equal its modification time, which no program that sets times can achieve. So a restore
shows whether it replaces the files or overwrites them, with new times or with the old ones.

A tool that overwrites only the changed files in place and sets no times, such as `rsync -rc --inplace`, leaves no such trace. It
is then recognized [like a volume snapshot](volume-snapshot-was-trusted.md). Creating a new file at every commit would cover it,
but needs a second sync for each commit to stay valid after a power loss.

**Tests.** `TestT6DirectoryRestoredOverItselfIsNotTheSame` and `TestChangeOfModeAfterAGracefulStopKeepsTheProof`.

**Cost.** After a crash, `chown` or `chmod` of the WAL looks like a restore, and the node needs both peers. The Kubernetes
manifest therefore sets `fsGroupChangePolicy: OnRootMismatch`.
