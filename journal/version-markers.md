# One version marker for every document

## Problem

A restored object has its former ETag, so a conditional PUT that was in flight applies to it. The version number then
exists twice, with different content. Four faults had that cause. Each test below fails on `7bdbd10`.

| Document | Effect | Found by | Test |
| --- | --- | --- | --- |
| Ring | Nodes held two rings with version 4, and ring changes stopped | Seed 15984 | `TestI10RepeatedRingVersionIsRepaired` |
| Registration | A generation repeated, and an acknowledged line had one copy | Reading | `TestI10RegistrationRollbackRepeatsNoGeneration` |
| Manifest | One delayed commit succeeded. A second one passed the marker, and reads omitted the lost commit | Reading | `TestI10RollbackBesideCommitsInFlightIsDetected` |
| Settings | A delayed change succeeded on a root that had lost an override | Reading | `TestI10RollbackBesideAChangeInFlightIsDetected` |

A rolled-back registration also brought back a withdrawn stop marker.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| Compare ring hashes in polls | It finds the two rings after nodes have used both. They may give one partition ID to different nodes, and no merge of that is safe. It also misses unreachable nodes. |
| Put the start token in votes | Tokens have no order, so peers cannot tell which process is the later one. Every append reply grows. |
| Verify the manifest that a retry reads | A version above the marker looks intact, whatever it descends from. With three delayed commits, the third reads such a version. |
| Mark the base before each PUT, and the result before any use | Chosen. The document is at most one version ahead of its marker, so the marked versions form one sequence. |

`document.Marker` replaced the separate markers of the catalog and of the settings. It keeps 32 hashes, because other
writers may pass a slow one between its PUT and its mark. With one hash, that writer could not tell success from a lost branch.

## Cost

Counted from the code.

| Operation | Further requests |
| --- | --- |
| A commit without a conflict, or a query | None |
| Each retry of a commit | 1 GET, and 1 PUT if the other writer has not marked yet |
| A read of the ring, or of changed settings | 1 GET, or 2 |
| A write of the ring | 1 GET and 1 PUT |
| A start | 2 GETs and 1 PUT |

The simulation used to restore only manifests that no operation in progress had read. It now restores any older one.

## Left

An object that goes back together with its marker is found only by the earlier evidence. The rules for two processes with
one generation therefore stay, and their scripted tests roll back both objects. The random faults leave the markers alone.

## Seeds

With this change, 36,000 seeds passed, and the run was then moved to `c2b625b`, which has packs and copied blocks. There 13 of
10,500 failed. A variant with 12 times the weight for damaged manifests and ledgers found two causes within 500 seeds: a ledger
rebuild orphaned a descriptor's packs, and a manifest rebuild took an unchecked joined object for a sorted one. With both
fixed, 9 of the 13 pass. In 48487, a split left expired blocks behind. The other three exceeded a timeout that omitted the
lifetime of a pack. Shortening that lifetime made them pass, but an independent review found the test weaker, so the timeout now includes it.

Of 87,000 seeds on `b8dfcf6`, five failed: a concurrent merge wrote copies after a forced compaction had listed the manifest.
