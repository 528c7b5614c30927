# Limiting a burst by the growth of its backlog

## The problem

In [the production run of 94c957e7](../measurements/full-size-with-slices.md), records reached 5 GB a node, and WALs 18 of 24 GB. Three conditions kept the limit off:

- It needed saturation. The median node had 1.9 GB of records at a saturation of 0.58, because slices waited for a table node, not for CPUs.
- It needed 65% of the slots for writes, and the searches of the backlog took half.
- Any failing slice ended it, and 10 to 100 failed each second.

## The design (1c122515)

The limit follows the backlog's growth while commits happen. A stall without commits and the catch-up after it therefore need no flag for failures. The disk is a separate bound.

The earlier rule admitted from the whole burst at a threshold to the baseline at twice that, and lowered the threshold over a minute, so the goodput fell far below the capacity while it
repaid the backlog. The limit is now the measured rate of publishing, less a correction. In the model, with the rates in multiples of the baseline:

| Offered over capacity | Admitted in each 30 s | Capacity | Largest backlog, in seconds of the burst |
| --- | --- | --- | --- |
| 1.1 | 10.0, 10.0, 9.2, 8.9, 9.0, 9.0 | 9.1 | 8 |
| 1.5 | 8.9, 6.3, 6.4, 6.5, 6.5, 6.6 | 6.7 | 9 |
| 3 | 5.6, 2.8, 2.9, 3.1, 3.2, 3.2 | 3.3 | 9 |
| 1.5, without saturation | 10.0, 9.8, 5.5, 5.5, 5.7, 6.0 | 6.7 | 21 |

One run of `ringlog-bench --scenario overload-3x --scale 0.4 --rate 30000 --incident-rate 0.2`, with slices and a burst of 90 s on four cores, accepted 37,900, 25,300 and 30,300 lines/s
in each 30 s. A node's records stayed between 100 and 180 MB, no other tenant was refused, their push p99 was 0.5 s, and the refusals ended with the burst.

**The first 30 s keep the goodput from 90% of its peak.** They include the 6 s of growth that tell an overload from a brief slowdown. With 3 s, which that target would allow, a loss of half of
the capacity for 15 s would refuse a burst that fits.

## What failed

- **An average of the published bytes of each sample.** The commit of a round then looked like ten times the capacity, and raised the target above the backlog. Rates now count from commit to commit.
- **One time constant of 15 s for the correction.** It held the goodput at its floor of 85% after every start of a limit. An excess now drains over 75 s.
- **A threshold on the share of writes.** It either hid an overload beside searches, or refused a burst that fits alone. The growth under saturation now counts as if publishing had had the searches' time.
- **A refusal by each limited node.** In `--scenario scale-out --scale 0.4`, the cluster took the whole burst 30 s after five nodes had joined, but 5 to 40 pushes a second still got 429 from single
  nodes that were behind. Such a node now forwards them, and refuses only while its target does too.

A second such run, at d049b533, accepted 40,400, 22,400 and 26,800 lines/s, with a p99 of 1.05 s. Both had a dip from second 40 to 60, whose cause was not found.

## Operations at a peak

One run of each, with `--scale 0.4 --incident-rate 0.3` on four cores. No answer was wrong.

| Scenario | Pushes | Searches |
| --- | --- | --- |
| `scale-in` | No 503; p99 0.34 s in the 10 s of the stop | Incident searches took up to 2 to 7 s after the stop |
| `scale-out`, from 4 to 9 nodes | From 23,000 to 37,000 lines/s within 20 s, and the whole burst of 38,000 within 40 s. The host's cores were then full | Fail in the overload, with refusals of up to 45 s |
| `cold-restart` | None refused; p99 0.3 to 0.55 s in the catch-up | **The large tenant's probes all fail for the 80 s of the catch-up**, though they took 0.15 s during the outage |

On [20 nodes of 6 cores](../measurements/overload-with-slices.md), the median node's records stayed at 0.9 to 1.3 GB through a burst of 3 minutes with a kill, and over 95% of the refusals were this limit's.
The goodput in each 30 s was 79 to 91% of that of the first. Forwards rose from 4,000 to 5,700 a second while the limit held.
