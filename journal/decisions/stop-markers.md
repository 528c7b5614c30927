# Stopping a node whose disk will not return

## Problem

SIGTERM did not flush. A cluster scaled to zero and back lost 120 of 360 lines without a log line. A scale-down from
six nodes to three left every query at 503, although all lines were in the bucket, because a partition could be retired
only by a live quorum or by `declare-lost`.

## Options

These were compared by reasoning, not built.

| Option | Why not |
| --- | --- |
| Leave the ring on SIGTERM | Every rolling restart would change the ring twice, and the last three nodes cannot leave |
| Publish everything before the exit | Up to 1 GB for each partition does not fit in 30 s |
| Let queries read markers | A marker cannot announce a newer ring (I2), and may be withdrawn during the query |
| One marker object for each replica | A start would need several PUTs, and could crash between them |
| Copy markers into the ring | The copy outlives the withdrawal |

## Decision

The markers are a field of the node's registration, so the PUT that every start already makes withdraws them. A marker
is treated as the reply of a replica whose state no longer changes. The existing rules for replies (T1, T4) then apply
unchanged, and the controller reads the markers again in each round.

Three things were not obvious:

- Catch-up needs markers too. After six nodes stop and three return, a partition can have two empty replicas, whose
  markers are withdrawn, and one stopped replica. Without catch-up from that marker it has no quorum of any kind.
- A stopped peer cannot store the new generation (T1). The ring does: a replica reads markers only once the ring lists
  its generation, and every replica merges the ring's generations into those that it has seen.
- The failure detector took six stopped nodes of nine for the controller's own isolation. They now count on neither side.

A stopping replica leaves the flush to the first-ranked one for 2 s, so that three nodes that stop together upload once.
A stopped node is still replaced only after the dead timeout. Replacing it sooner would shorten the 503s of a large
scale-down, but a restart of a whole cluster would move everything to its first three nodes.
