# The rules of a live tail

Independent testers (models) made a tail omit lines silently, send lines twice, and drop most lines after a reconnection. The causes were four
false premises. These rules replace them, and the design in [live-tail.md](live-tail.md) where the two differ.

An **attempt** is one arrival of a push. An acknowledged attempt is visible within a minute of its arrival. A failed one can become visible at any time, or never.

1. **A tail owes the acknowledged attempts.** Its position is an arrival before which all of them are read. A merge keeps the last arrival of
   an entry beside the first, and a tail selects by the last.
2. **Completeness is counted, not inferred.** The manifest counts the level-0 objects that were committed to it. If the count has grown by
   exactly the objects that the tail has listed, nothing was published unseen. Otherwise there is a gap.
3. **A gap and a resume are one case.** The tail replays all sources from its position, in the order of arrivals. It waits for the client,
   and advances the position with each page.
4. **An entry is sent only if it is provably new.** Where it was read, and whether a record is listed as new, prove nothing. The first row that applies decides:

| Evidence | Result |
| --- | --- |
| The digest of its part of the push was read before, or the history has the entry | Omitted |
| No evicted entry of its stream can have its timestamp | Sent |
| Its arrival is before the position | Omitted: it is read, or was never acknowledged |
| No evicted part of a push, with an arrival between the entry's first and last stored one, can contain it | Sent |
| A push that contains it has, in the store, the digest of what the tail passed on | Omitted |
| None of these | Reported as dropped |

5. **A tail that completes no read and no page for a minute closes with code 1011.**

`TestFollowerModelSendsOrReportsEachEntryOnce` checks rules 1 to 4 with a history of 16 entries, under failed attempts that appear late, resends, hedged
records, publications out of order, compactions, pauses and reconnections. `TestFollowerModelReportsNothingWithoutRetries` requires that no
entry is reported if no push is repeated or divided. Both passed with `-follow-seeds 300`.

## What remains

Rules 1 and 4 need the store to keep the arrivals of an entry's copies, as [rounds](../bugs/storage/late-retry-in-a-round.md) and
[merges of many ties](../bugs/queries/late-retry-among-equal-timestamps.md) do. It loses one if a failed attempt is only on a replica that no longer answers.
A tail therefore [sends only replicated or flushed records](tail-cursor.md).
