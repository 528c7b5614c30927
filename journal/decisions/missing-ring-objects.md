# Missing or old objects of the ring

## Problem

A missing ring was taken for a new cluster, and a missing registration for a first start. Queries answered 200 with 0 or
260 of 360 lines, and `verify` was clean.

## Detection

A separate object saying that the ring exists would expire with the ring. The evidence is therefore what changes often or
is data: the lease, the keys of level-0 objects and ledgers, and the disks. It is collected before the ring is read, so
concurrent first starts need no special case. The price is a listing of `level0/` and `ledgers/` at each start: an
estimated 40 requests at 1,000 nodes. Reading the other nodes' registrations would be quadratic, so only `verify` and
the repair do that.

## Repair

| Option | Outcome |
| --- | --- |
| Reconstruct the old partitions | Nothing in the bucket records their members |
| A seed object that permits a new first ring | A second way to create a ring, which running nodes would not follow |
| A valid ring with one lost placeholder partition | Chosen: joining, draining unlisted partitions and T3 already exist |
| Rewrite registrations with higher generations | Every running node would find itself superseded, and exit |
| A generation floor in the ring | Chosen: one conditional PUT repairs all registrations |

A rebuilt ring refuses queries until all level-0 objects and the running nodes' old records are published. Otherwise its
first answers would be short.

## Limits

No evidence, no detection: if every object under `ring/` is set back and the starting nodes have empty disks, only data
that a newer partition has flushed shows it.

The simulation found that a rebuild can land below an earlier repair, if every trace of that repair is lost from the
bucket too. Nodes whose disks show the higher version keep waiting, until `repair-ring --rebuild` skips ahead again.
