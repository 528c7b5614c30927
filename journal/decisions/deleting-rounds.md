# Rounds are deleted

[Slices](slices.md) are the only way in which a large tenant skips level 0 (`3ff3f108`). That removed 3,036 lines of source and added 517.

## Problem

[Rounds](rounds.md) and slices did the same job. Slices need cluster version 3, so rounds would have served only the time between the first upgraded
node and `finalize-upgrade`. They were a queue on the owner, the planning and placement of parts, remote probes, a history of resends, digest tables, and a second publisher on each replica.

## A mixed cluster

| An earlier release | This release |
| --- | --- |
| Holds a large tenant's records for 50 s unless a peer names a fallback | Names every large tenant, and keeps the turns of flushes |
| Offers records to the owner | Refuses, so they are flushed |
| Can publish a large tenant's level-0 objects only through an owner | Publishes the offered sections in the ordinary way |
| Sends parts of a round, and verifications | Refuses, so the owner runs them itself |

Six local nodes went from `7bdf6f3e` to this release one by one, and were finalized 90 s after the last. They took 19,000 lines/s of 300 tenants, of which
the largest sent 9,500. No push or search failed, and the 4,424 checked answers were right. An attempt at the 1/100 load on an overloaded machine had four nodes down at once, and says nothing.

## Cost

Three nodes, 10,000 lines/s of one tenant for 60 s with a few searches, and then a forced compaction. Each node restarts in the first 10 s, which
upgrades it in the first row. Two runs each, on a busy machine.

| | Bytes written per line | Bytes read per line | µs per line |
| --- | --- | --- | --- |
| Before `finalize-upgrade` | 1,228 and 1,229 | 1,491 and 1,509 | 113 and 96 |
| With slices | 263 and 281 | 92 and 90 | 88 and 84 |

Publishing those level-0 objects within seconds was rejected: the result is unchecked and in the fast encoding, so searches would gain nothing, and
every partition would compete for one manifest.

## The tests with every tenant large

`./test` ran with the distributor's threshold at zero. 17 tests failed. 15 of them expect a level-0 object, a pack, a flush or no spare object; the earlier
panic was such a test, which indexed an empty list. One could not tell which tenant a file of cached rows belongs to. One found that a flush
[hung behind a single tenant](slice-coordination.md#wrong-guesses). The last two pass now.
