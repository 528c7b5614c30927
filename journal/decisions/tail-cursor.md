# One tail cursor, and only replicated records

## Problem

Three expected failures had two causes.

- A correct resume needed `opened_at`, `history_end` and `position_age` beside `resume_from`. A client that left one out
  [lost a retry](../bugs/tail/young-tail-omits-a-retry.md) or [the lines after a clock correction](../bugs/tail/tail-after-clock-correction.md)
  without a report. The web page did not resume at all: selecting Live again showed a green state with only the newest 100 lines.
- A tail sent records that one replica held. If the store lost one, [its retry was sent again](../bugs/tail/tail-repeated-a-divided-retry.md).

## The cursor

It holds the whole selection, the ring version, and checksums of the cluster, tenant and query. The hard part is that arrivals repeat after a
backward correction. Only the last option was built; the others were rejected on the cases named.

| Option | Why not |
| --- | --- |
| A cursor of record IDs | Compaction discards them |
| The client reports the age of its cursor | That was `position_age`. Each client must estimate the time in its own socket buffer |
| An epoch for each controller term | Ordinary restarts would close or rewind tails that had just opened |
| Only the controller records corrections | A node can get the new ring before its own vote. It then issues cursors of the new epoch with the old time |
| Ignore a correction that the position's lag covers | Three of 24 s within a minute exceed the lag, and the opening time has none |
| **Each node records the steps of its own time in the ring, and the lease carries the time across a stop of all nodes** | Chosen. Without a correction it costs no ring write |

A tail closes on each new correction in the ring, and keeps its ring version until then. So a resume that came before a late record is
rewound by the next one. A node with an unrecorded step refuses resumes. It takes no sample before a peer's clock has voted, since one wrong machine
would otherwise close every tail.

`position` stays a number in the frames: clients need it to forget identities, and an old program that passes it back gets a 400. Without the
field, that program would pass 0 and get a silent gap.

The lease alone [missed two cases](../bugs/tail/unrecorded-time-correction.md), and the cursor's times [follow the slowest clock](../bugs/tail/slower-clocks-hide-lines.md).

## Replicated records

| Option | Result |
| --- | --- |
| Require two holders in the listing | A listing asks two replicas. A record on the first and third would wait for a slow second one, and after that one's restart for the flush |
| List all three replicas | Waits for the slow or dead one |
| **A holder also reports the IDs in its peers' summaries** | Chosen. A slow replica costs one summary, and a dead one the repair of what it had not reported |

Other records overtake a withheld one, and only the position waits. The first version gave the peers' IDs only to the polls. A replay after a
node's restart would then have withheld most missed records and sent them out of order, so its listing asks for them too.
A replay stands for the pending objects, but may list two replicas that lack their notices, so it never withholds a record that those objects cover.
The survivor of a lost partition gets no second copy, so its records are not withheld.

The earlier entries of a tail come from a query, which can show an unacknowledged record. Their identities are never evicted, so they are not repeated.

### Cost

Delay from push to frame in ms, as p50 / p99 / maximum, the worst of three alternating runs. Three nodes on four cores took about 130 pushes a second for 10 s in each
state. The slow replica was one of the two that listings ask first, and was stopped for 150 ms at a time, with 3 ms between.

| State | 0d9a875 | Replicated records only |
| --- | --- | --- |
| Healthy | 105 / 205 / 228 | 108 / 208 / 252 |
| One slow replica | 118 / 232 / 249 | 146 / 260 / 337 |
| That replica killed | 106 / 205 / 209 | 109 / 209 / 216 |

No run had a record that waited for a repair. By the timeouts of the replicas, that takes about 5 s.
