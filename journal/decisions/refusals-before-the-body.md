# Refusing pushes before their bodies cross the link

At 7bdf6f3e a refused push was uploaded in full, and returned a second later. Once links were the bottleneck, the retries displaced replication, and
the goodput fell to nearly 0 and stayed there.

**Method.** Six nodes on four cores have a link of 70 Mbit/s each, with a queue of 50 ms, and one of them is paused 60% of the time. `ringlog-bench` sends
8,000 lines/s in bodies of 38 KB. For 50 s, the largest tenant raises that to 16,500, which is about 10% beyond the capacity, or to 48,000 with
`--tenant-skew 1.8`. All tenants share the generator's connections. Every figure is one run, and other work on the machine makes them noisy. A run passes if
each 10 s has 90% of the earlier peak goodput, and no other tenant is refused or has a push p99 of 1 s.

| 10% beyond the capacity | Lines/s | Lowest/peak | Others' p99, s | Others refused | Normal after 30 s |
| --- | --- | --- | --- | --- | --- |
| 7bdf6f3e | 8,600 | 9% | Failed | 11,218 | No |
| 24582caa, with separate connections for excess | 15,900 | 92% | 0.90 | 0 | Yes |
| With a pacer of the bucket's traffic, and no yielding to links | 15,900; 16,000; 16,400 | 79%; 89%; 89% | 1.8; 2.1; 1.4 | 14; 5; 0 | Not run |
| The same, yielding from a link delay of 30 ms | 15,100; 15,200; 15,000 | 86%; 69%; 89% | 1.1; 1.1; 1.5 | 0; 1; 0 | Not run |
| d23c430d | 14,600; 15,900; 14,900; 15,600; 15,100 | 65%; 86%; 75%; 76%; 80% | 1.6; 0.95; 1.5; 1.05; 1.2 | 0; 8; 9; 6; 0 | Yes, all |
| With a hedge halfway to the deadline | 16,000 | 93% | 0.86 | 0 | Yes |
| *Ignoring `Retry-After`:* 24582caa | 14,900 | 50% | 4.6 | 95 | Yes |
| *Ignoring it:* 54a8b62f, on a busy machine | 13,200 | 65% | 3.7 | 11 | Not run |

| Threefold | Lines/s | Lowest/peak | Others' p99, s | Others refused |
| --- | --- | --- | --- | --- |
| 24582caa | 11,800 | 100%, rising | 7.9 | 47 |
| The last version | 14,400 | 63% | 1.07 | 0 |
| *Ignoring `Retry-After`:* 24582caa | 6,100 | 69% | 36 | 2,829 |
| *Ignoring it:* a draft of 8433a136, with a fixed pacer | 11,100 | 100%, rising | 2.1 | 0 |
| *Ignoring it, with `--agent-queue 30`:* the last version | 15,400 | 85% | 1.26 | 0 |

The collapse is gone, but **most runs miss the targets**. The goodput dips while flushes and merges fill two or three links, whose other traffic comes from
nodes that see no queue. A loss of 1 to 2% then sets the p99: a lost SYN costs a second, and all baseline records for a peer share one connection.

## Choices

- **A predicted wait, not a timeout.** The window divides the bytes ahead of a push by its measured throughput, before the body is read. The admitted
  pushes are nearly all stored. Serving the newest first was therefore not built: it would turn the oldest ones, whose bodies have crossed, into slow refusals.
- **Uploads count as queued.** Without that, a threefold burst filled the links with uploads before any had reached the window. If they always count, distant
  clients leave the window unused: 92% of the capacity in the model. So they count fully only during congestion.
- **A small receive buffer, only during refusals.** A fixed `SO_RCVBUF` locks the buffer. `SO_BUF_LOCK` unlocks it, and the first read restores the default.
  Over a simulated round trip of 50 ms, 1 MiB took 0.40 s by default, 6.2 s with a locked buffer of 16 KiB, 0.53 s with an unlocked one of 6 KiB, and 0.49 s
  with the restore. 25 KiB took 0.11 s by default, 0.31 s unlocked, and 0.21 s with the restore.
- **Reused connections are refused last.** Their window is open, so their bodies cross anyway. 8433a136 instead closed the connections of accepted excess.
  In a shared pool that gave other tenants more handshakes, and 54a8b62f removed it. The runs do not separate the two.
- **Two targets for the burst window.** It shrinks to its size for the cores at 80 ms, as before, and below that only at 160 ms.
- **Yielding to the link's queue** lowers the others' p99, and costs 5% of the goodput. From a delay of 10 ms it cost 12%. It needs a delay at most peers too,
  since single machines of a real cluster had round trips of 110 to 750 ms while a burst fit. That condition has not been run on such a cluster.
- **Omitting the third copy from a lag of 25 ms** instead of 100 ms gained nothing in three runs. Omitting it for all excess would save about 30% of the
  excess's bytes, but would trade durability for throughput, and was not tried.

## The backlog in seconds of work

8376f7c0 starts a limit when the backlog exceeds the arrivals of 25 s, and then lowers the threshold to 8 s of measured publishing. These are single runs of
`ringlog-bench --scenario overload-3x --scale 0.4 --rate 36000 --incident-rate 0.5`, with a burst of 90 s on four cores.

| | Lines/s in each 30 s | Failed probes of the burst's new lines | Its searches recover |
| --- | --- | --- | --- |
| 1 GiB for each core | 47,000; 63,000; 54,000 | 109 of 138 | Not in 40 s |
| Seconds of work | 54,000; 30,000; 35,000 | 56 of 136 | Within the burst; under 1 s at the median 10 s after it |

The goodput misses 90% of its peak by design: what is accepted before the limit is repaid after it. An earlier start refuses bursts that fit. In the model,
with half of the CPU time for the first 15 s, a start at 12 s of publishing refused about 60% for 20 s after the slowdown, and one at the arrivals of 20 s up to 27%.
A round shows no progress until it commits, so the two cases look alike for that long. With continuous publishing, the 25 s can probably be halved.

## Agents that return with a backlog

With `--scenario agents-return --scale 0.4 --rate 8000`, which fits the cores, 23a5d4b9 lowered the p99 of live pushes from 10.2 s to 0.57 s, and the slowest from
21 s to 7.1 s. It decodes pushes that it then refuses. In a storm beyond the cores, a draft raised that p99 from 4.3 s to 7.0 s, so the reserve does not apply under
overload. That guard was not measured.
