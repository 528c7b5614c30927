# Deletions outlast a restore, and their queries do not outlast their use

**Problem.** A restore returned the lines that were deleted after its backup, unless the operator knew `--deletions-from`. And the query of a processed request, which
may be the deleted secret, stayed in the settings for the whole retention.

## The default of a restore

| Option | Result |
| --- | --- |
| The newest backup | Changes nothing for the usual restore, which is that of the newest backup |
| Refuse without a source | Stops the restore of a lost bucket, when no source can exist |
| **The original's bucket, which the inventory now names; or else the newest intact backup, with a warning** | Chosen. A lost bucket costs up to 15 s |

Recovering from a mistaken deletion now needs `--undo-deletions`.

## Erasing the query

The query hides and removes late copies. Their sources, and how the cluster knows that none is left:

| Copy | Evidence |
| --- | --- |
| The disk of a node that missed the removal | The ring lists only serving nodes. It does not record whether a removed node had flushed, so each one counts |
| A disk that the ring does not know, such as a snapshot | None. [Its node drops the records](../bugs/deletion/old-disk-after-an-erased-query.md) that an erased request may select |
| An agent's resend, or a paused node's upload | None; a day must pass after the first clean sweep |
| A backup | Each backup writes the start of its destination's oldest backup into the settings |

Letting later backups carry the query would need no record, but fails if no backup falls between the request and the erasure. A hash cannot replace a regular expression, and
reveals a short secret. Forgetting the whole request early would also remove the tenant's proof of `processed`. If the record is missing, as for backups of earlier
releases, the restore finds an erased request that its backup lacks, and suspends that tenant instead of serving the lines.
