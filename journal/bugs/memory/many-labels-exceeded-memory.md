# Many labels took flushes and merges past the memory limit, or stopped them

**Found by** two independent testers (models), on stress and on storage.

**How it showed.** One tenant, far below its rate limit, pushed a few hundred thousand streams with unique labels. Each replica
in turn reached 2 to 4.6 times `--memory-limit` in the flush. With long values, every flush or publication failed with "label
index has a part of 387171777 bytes", so other tenants' lines stayed in the WAL and no node could be removed.

**Cause.** Flushes, objects and reservations were sized by compressed bytes and line bytes. Labels compress without limit, and
the index builder and the open blocks of a merge hold them decoded.

**Fix.** Writers measure the decoded size, so the fix also covers the records and objects of earlier releases.
- A tenant object ends when its index is full. A section that cannot end, as in a flush, gets an index without terms.
- A flush or a merge whose inputs have too many keys is repeated with half of them.
- A merge grows its reservation with its labels, or restarts with a larger one. A flush reserves its decoded blocks, and a
  record counts its keys from 256 bytes on.
- A query holds a few indexes at a time, ignores terms above its limit, and keeps only bounds on long keys. It held all
  indexes of its task.

**Tests.** `TestMergesOfManyLabelsAreHalvedAndEndObjectsByTheirIndex`, `TestFlushOfTooManyLabelsAsksForFewerRecords`,
`TestMergeOfManyLabelsWaitsForItsMemory`, `TestBatchThatIsTooLargeIsHalved`, `TestReaderOmitsTermsAboveItsLimit`,
`TestScansDoNotHoldTheLongKeysOfAllBlocks` and
`TestAnswersDoNotDependOnTheTermsOfAnIndex`.

**Cost.** An index without terms has the new version 3, which earlier releases refuse. Such a tenant has more and smaller
objects, and its selectors read more heads. A task with over 8 MiB of uncached indexes needs a round trip for each 8 MiB.
