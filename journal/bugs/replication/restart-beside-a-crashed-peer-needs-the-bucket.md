# A restart beside a crashed peer needs the bucket for pushes (open)

**Found by** the maintainers, as a cost of [replicas in sync](../../decisions/in-sync-replicas.md).

**How it shows.** C crashes, and B restarts before A is in sync. If the bucket then fails before the controller has replaced the partition, A and B refuse pushes.

**Cause.** B cannot know whether it has granted a request of C (T23). If it has, C may be cut off and answer queries alone, and would miss what A and B acknowledge.

**Fixes that were considered, and not tried.**

- A cannot vouch for C: B grants C exactly when both miss A.
- B could store each grant before it sends it, and trust a disk without one. A snapshot from before the grant can count as the same disk (T6), and an idle
  replica's WAL position does not show it. That would turn refused pushes into wrong answers.
- C needs the bucket to answer alone, but B cannot know that the bucket is down for C's readers too.

**What a fix needs.** B's start reads the bucket anyway. B could record each grant in its registration, by a conditional PUT before it sends the grant, and a successor that finds none would require
nobody. That changes a stored format and T23, needs a run of the model, and prevents pairing during an outage.

**Tests.** `TestTwoReplicasWriteInAnOutageAfterARestartBesideACrashedPeer` is expected to fail.
