# A backup has an inventory

## Problem

Backups were `aws s3` commands in a documented order, and `admin restore` guessed what such a copy lacked. Each round of testing found
another wrong guess: a repeated backup that ended between `ledgers/` and `manifests/` restored 0 of 100 lines with status 200. A failed run
damaged the previous backup, a restore changed and expired it, and nodes could start on it. A move needed a comparison of two buckets with
about 490 lines of special cases, and still had three expected failures. The common cause: nothing recorded what a complete copy contains.

## Decision

`admin backup` publishes every acknowledged line, copies one snapshot of each root, and writes an immutable inventory last.
`docs/formats/backup.md` has the protocol. The alternatives below were reasoned about, not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who copies? | The command | A node: it would need the destination's credentials, and take memory and bandwidth from pushes. |
| Compaction deletes an object during the copy | Finish the pass, read the root again, copy the difference | A hold that deletion honors. It costs every node a read before each deletion, and a killed backup's hold needs an expiry, and so a clock. Passes converge if the copy is faster than compaction; if it is not, incremental backups cannot keep up either. After 64 passes the backup fails. |
| Names in the destination | Key, checksum and number of the uploading backup | The plain key: a root would overwrite that of an earlier backup, and the uploads of a killed run would have no checksum. |
| Prune beside a backup | The number in the name bounds what a prune deletes | A lock, or a minimum age: a paused process or a late DELETE defeats both. |
| Which bytes form a snapshot? | Those that the ordinary reader fetches, recorded by a wrapper of the bucket | An export function in each package, which repeats its checks of markers and deferrals. |
| Corrupt source objects | Decoded before the upload | A checksum alone: it would certify the damage, and no incremental run reads the object again. |
| A move | Snapshots go straight to the target | Through a backup: two copies and a third bucket. |
| When is the old bucket marked? | After the data objects are copied | First: a damaged tenant would then fail the move when no node can start to repair it. |

## Wrong guesses

- The first draft refused `admin rebind` on any copy. That loses acknowledged lines: if the bucket is lost, nodes keep accepting pushes into
  their WALs, and only a rebind to the provider's replica keeps those directories valid. It stays, behind `--confirm`.
- A restore first only created the version markers. A root keeps its `deferral_version` forever, and only the marker shows that it is covered,
  so such a tenant was restored as incomplete. The restore now covers it.
- The copier had its own second reads against corrupt responses. The bucket client now verifies every read, so they were deleted.
- The commands first used a node's timeouts, which end a read after 6 s without a new response. One page of the listing of 3,000 tenants took
  longer on a loaded SeaweedFS, and so did the parallel downloads of 147 MiB over a link of 8 MB/s. Both failed the backup. Commands now use
  `bucket.WithLongTimeouts`, and that backup takes 20 s with 263 MiB of memory.

## Check on real processes

Three nodes had 3,001 tenants with about 2 MiB of objects, continuous pushes, and repeated `admin compact --deletion-delay 0s`. One node was down
during the second backup. Each of backup, prune, restore and move was killed after random, growing times until it finished: 63 kills on
`ringlog objstore`, and 90 on SeaweedFS. In two restored backups and the moved bucket of each run, every tenant had each required line once.

## Costs

A damaged tenant makes the backup [incomplete](../bugs/backup/damaged-tenant-failed-the-backup-of-all.md). A restored or moved cluster has a new ID, and so needs a full backup
to a new prefix: otherwise a drill could push the production backups out of a prune's count. Summaries are copied without being decoded.
