# A tail sent entries twice, or from before its start

Four independent testers (models) found these cases. Except for the last two, each needs more than 105,000 entries between the two copies.

| Case | Cause | Test |
| --- | --- | --- |
| A failed attempt appears after its retry was sent. A resume reads the later copy first. | The copy with the earliest arrival was taken for unsent. | `TestFollowerOmitsAFailedAttemptThatAppearsAfterItsRetry`, `TestResumedFollowerSendsEachEntryOnceInPages` |
| A lagging replica lists a record again, 70,000 pushes later. | A record that the last listing lacked was taken for new. | `TestFollowerOmitsARecordThatALaggingReplicaListsAgain` |
| Such a record is from before the tail, which then ignores `start` and `limit`. | Only objects were filtered by the start. | The same |
| `ringlog tail` reconnects, and a line from before its position is resent. | The command forgot the lines before its position. | `TestResumedTailOmitsAResentEntryFromBeforeItsPosition` |

A tail also reported sent entries as dropped whenever it read a tenant object (`TestFollowerReportsNoSentEntryWhenItReadsDataAgain`), and at each flush
that had more pushes than its log. It now keeps a digest of the evicted pushes of each second (`TestFollowerRecognizesFlushedPushesThatItsLogHasEvicted`).

**Fix.** One routine decides the entries of every source by [rule 4](../../decisions/tail-completeness.md). The server cannot know what an earlier connection has sent, so
frames now have the identity of each entry, and the command remembers the last 500,000 to 1,000,000.

**Cost.** A resumable frame has 11 more bytes for each entry, and the command needs a server of this release. The log of pushes takes up to 4 MiB
instead of 1.5. An entry that is resent after 57,000 other pushes, with a timestamp among those of evicted entries, is reported as dropped: the tail
cannot tell whether the earlier attempt was ever visible.
