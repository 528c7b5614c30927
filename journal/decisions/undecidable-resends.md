# Repetitions that cannot be told from resends

**Found by** the developers (models), and listed as K4, K10, K11 and K12. All four are still open.

## No fix is possible: K4, K11, K12

Each has two histories that send the server the same bytes, and need different answers. The Loki and OTLP protocols carry no
sequence number, and a node cannot know whether its reply arrived.

| Bytes | First history | Second history | Choice |
| --- | --- | --- | --- |
| The same push twice (K4) | The reply was lost: one entry | Two events: two entries | One. Otherwise every retry would repeat its lines |
| `[a]`, then `[a, b]`, with one coarse timestamp on `a` (K11) | A rebatched resend: two entries | `a` happened twice in that second: three | Three. A duplicate is better than a loss |
| The same OTLP record without a timestamp, twice (K12) | A resend | A repeated message | Two. Merging would keep one `connection reset` for all time |

An `Idempotency-Key` for each push, unchanged batches, and timestamps remove the three cases. A key also
[removes the third](../bugs/ingestion/keyed-resend-without-timestamp.md). Expected failures:
`TestTwoEventsWithEqualPushesAreBothStored`, `TestCoarseEntryThatIsResentInAnotherBatchIsStoredOnce`,
`TestResentRecordWithoutATimestampIsStoredOnce`.

## Across an upgrade: K10

5dcd682 stored the hash of the key alone as the origin, which lost the equal entries of clients that send one constant key. Its
stored entries do not have the content hash. To match them, a new entry would have to equal any old entry with the same key, and
so would be lost for those clients again. The same holds for [a level that the client sent](../bugs/ingestion/client-level-not-in-identity.md) and
7bdbd10. It affects only a push that was stored but not acknowledged when the nodes stopped.
`TestResendAcrossAnUpgradeKeepsItsOrigin` is the expected failure.
