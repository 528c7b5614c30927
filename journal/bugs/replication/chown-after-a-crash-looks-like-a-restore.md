# A change of owner after a crash looks like a restore (a limit)

**Found by** the maintainers, as the cost of [recognizing a restore in place](restore-in-place-was-trusted.md).

**How it shows.** After a crash, `chown` or `chmod` of the WAL makes the node wait for both peers.

**Cause.** A restore that keeps inodes and modification times leaves only a later change time, and so do those commands.

**Fixes that were considered, and not tried.** The node could store the owner and the mode, and excuse the change time if they differ. A restore that is followed by `chown`, as under
Kubernetes' `fsGroup`, would then count as the same disk, and queries could omit acknowledged lines. It would also miss a `chmod` to the same mode.
No content helps, since a restore brings back a state that the node once wrote. Only a peer can tell the two apart, which is what the node waits for.

**Why no fix exists.** In one history, a node crashes in state S, and `chown` follows. In another, it goes on from S, acknowledges a line and crashes before its next write to the bucket;
S is restored in place, and `chown` follows. Files, metadata and bucket are equal in both. Trusting the disk in the first history omits the line in the second.

**Tests.** `TestT6ChangeOfModeAfterACrashDiscardsTheProof`.
