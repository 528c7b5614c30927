# One replica that is in sync stands for its partition

## Problem

A query needed two replicas of each partition of its shard, and so did a ring change. On 12 nodes with a zone down, one more
killed node left 69% of the tenants without searches, and froze the ring until a node returned. Each node is in three partitions,
so that happens at any cluster size.

## Decision

While one replica is absent, the other two grant each other a part in every write quorum, and copy what the other held. Either is
then complete by itself. The grants travel in summaries and are never stored. `internal/replica/in_sync.go` has the protocol, which
an exhaustive model checked first. Recording the pair in the ring would be simpler, but would make a returning replica wait for the
bucket before it counts.

## Changes to the modeled design

**T31, a superseded process that is still in sync.** The model delays the successor: it withdraws nothing until the controller has
announced its generation to nearly all partitions. That needs a new controller phase, and stalls the replacement of a disk while the
ring cannot change. Instead, whoever relies on one replica reads the version marker of its registration. A successor writes that
marker before it sends anything, so an unchanged marker proves that no successor existed when the read began. The cost is one GET
for each such partition and query, and no such answers while the bucket is down too. The controller replaces the partition within
seconds, so the cost is brief unless fewer than three ingesters remain.

The model lets a superseded process only answer reads. A real one also sends summaries, and its claim to a grant could make a
restarted peer release the replica that really has one. Two rules close that: a replica grants only once it has saved the
generations that it has seen, and it requires a peer again when that peer claims a grant.

**Offers replace the timeout of a request.** With one cut link, a replica would repeat requests that are never granted, and a
restarted peer is released only by a summary without one.

**A withdrawal names the last ring under which its sender was in sync,** not its current one. Otherwise a replica that had missed any
ring version could release nobody during an outage of the bucket.

**Settings.** A partition that one replica has retired leaves two others that could vouch for old tokens, so settings votes must be
a write quorum. To confirm a change with a survivor, the announcer writes a ring version and has the survivor report it. Its later
withdrawal then names that ring, and a peer counts as having released it only after it has read the settings under that ring.

**The least shard size stays three.** Four would keep a writable partition for every tenant even without the bucket, but adds a
third to the listings of each small tenant's query. With the bucket, the replacement restores pushes in time.

## The new cost

Two running replicas cannot write while one requires the absent third, as after a restart without it. The controller gives
them a new partition once the third has been silent for 5 s, and `/ready` waits for that. A stop marker counts as a withdrawal, so
graceful stops do not pay. `/ready` also waits until the peers have ended their grants, or a rolling restart could stop a replica that is still required.

## What failed

- The first quorum rule counted votes, not ranks. The settings protocol passes an empty vote of rank 0 for a foreign partition, so two
  unrelated nodes formed a quorum. Its random test found that at once.
- A read that ended at the first reply in sync ignored a replica that had published records, and read them twice. Such a read now
  waits for the healthy replicas.
