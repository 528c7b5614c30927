# Erasure

**Problem.** An operator's trial found no way to erase a customer's lines, and `DELETE /admin/tenants/ID` only removed overrides.
Lines must leave every answer at once and the storage later, although flushes, rounds and merges may be paused with a copy,
clients resend, and rebuilds and restores list old objects again. The options were compared by the requests that they add and by
the counterexamples that they admit; only their cost to queries was measured.

## How a query learns of a request

| Option | Result |
| --- | --- |
| Store requests in the manifest | Queries of recent ranges read no manifest, and would have to. |
| A version in each listing, as in 3a9f2a9 | A second propagation protocol, with a gap after a ring change. |
| **Store them in the settings** | Every request already obtains the confirmed settings, and backups have them. Every node holds all requests, so their size is bounded. |

The coordinator sends the deletions with each task, so one query applies one set. Scans apply them in `block.Scanner`. A cache could
have had the deletions in its key, but a stream retention changes with the clock, and would never hit. So caches describe stored
entries only, and ask one predicate, `HasDeletions`, before a read and before a write.

## Who removes the lines

Filtering in every writer would put the settings into each, and a paused one would still commit old output. Instead no writer knows
of deletions, and a purge replaces objects one for one. The price is that the output of a later compaction is scanned once more.

An object records a digest of the deletions that select none of its entries, each cut to its time range. A settings version would
fail for a retention, whose end moves, and for a backup whose settings are newer than its manifests.

| Hazard | Design |
| --- | --- |
| A purge is paused while a stream's retention is lengthened | Its commit has `CheckPrecondition`, and every change of the rules leaves a pending fence. 3a9f2a9 confirmed once, before the retry loop. |
| A purge is paused while a deleted tenant is resumed | The same precondition. It needs no fence: a root with a new entry is later than the resumption. |
| Deferred sections | They are published and deleted first. A damaged manifest keeps the status `received`. |
| A missing or corrupt tenant object | The other objects are purged, and the status waits. An object of which nothing remains is dropped unread. |
| A missing level-0 object | It holds nothing. If it is restored, the request hides its lines and a sweep removes them. |
| A rebuild lists replaced objects | They are deleted before `processed`. Any other has no digest, so it is filtered. |
| Repaired or restored settings revive a canceled request | No removal starts before `apply-retention`, or before a new cancel period. |
| A backup has `processed` and older manifests | A restore processes every request again. |
| A repair copies an old record to an erased WAL | All nodes flush before any erases. |
| A node is down | The status waits while a partition needs it. After its replacement, it erases itself when it sees a newer `erased_version`. |

3a9f2a9 published the level-0 objects of all tenants in each pass. Now that happens only if one of them has a deleted line, which
after a cancel period of a day none has.

## A deleted tenant

3a9f2a9 revoked the tokens, searched for the latest timestamp, and then stored a request up to that. With `--auth=header`, agents
could push in between. Now one commit sets a state that refuses requests, and a request for all time. `resume` cuts that at the
current time instead of dropping it, since a returning disk could otherwise show the old customer's lines to the new one.

## Pushes into a deleted range

At first such a push got 204, and its lines were hidden and swept. So a corrected import, or the backlog of an ID's new owner, was lost
without a sign, and a resend put the text back into the WALs after `processed`. Exempting later arrivals would make a resend
bring deleted lines back. Now the distributor rejects what an irrevocable request selects. During the cancel period it accepts
them, since an agent drops rejected lines and a cancellation could not restore them.

## Cost of pending requests

Four nodes on two shared cores, 684,900 compacted lines, requests that each delete one user's lines, two runs each:

| Requests | 0 | 1 | 10 | 100 | 500 |
| --- | --- | --- | --- | --- | --- |
| Count of all lines, ms | 7, 14 | 41, 78 | 174, 178 | 1,365, 1,470 | 6,505, 7,043 |
| Newest 100 lines, ms | 9, 18 | 13, 15 | 34, 40 | 228, 241 | 930, 1,133 |

Each request is a search of its own. So a task gets no request that its objects are purged of, even when a new one changes the
digest. One search for the literals of all requests was not tried.

## What failed

- Sending a task only the deletions that overlap its sources missed the merge of ties, whose records travel in the parameters. The
  paging test found it. Filtering those records at their holder failed too, because `ReduceRecord` copies large blocks whole.
- The check that kept and removed entries add up also ran for unchanged objects. The first run of the simulation found it.
- The erasure relied on its garbage collection to close the epochs, but one that finds no garbage closes none.
- From 3a9f2a9: omitting a summary's location does not disable a cached one, and releasing a WAL entry erases nothing, because
  recycled files keep their old ends.
