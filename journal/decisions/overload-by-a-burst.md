# Overload by one tenant's burst

When a burst exceeded the capacity, its tenant's searches collapsed, cheap ones got 429 with the expensive ones, and recovery took a minute.
All figures are from single runs of `--scenario overload-1.5x` on three nodes, with a burst of 60 s to about twice the sustainable rate, on a
shared machine. Eight searches a second were offered. **No version meets that scenario's goodput.**

| Nodes of half a core, side by side | Searches/s in each 30 s | Lines/s | Others' push p99 | Searches recover |
| --- | --- | --- | --- | --- |
| Before | 5.1, 3.6 | 23,300, 22,000 | 0.8 s | Not in 40 s |
| The weights and priorities of 3a9f2a9, and a window for cheap queries | 7.2, 4.9 | 21,200, 18,100 | 2.5 s | 20 s |

| Nodes of one core, with rounds from records | Searches/s in each 30 s | Lines/s | Others' push p99 | Searches recover |
| --- | --- | --- | --- | --- |
| With early refusals | 5.4, 3.3 | 52,800, 48,300 | Under 250 ms | Not in 40 s |
| And backpressure | 5.5, 4.6 | 48,700, 30,200 | Under 250 ms | 10 s |
| And its hysteresis, and demotion after 2 s | 5.6, 5.9 | 50,900, 34,300 | Under 250 ms | 10 s at the median; p99 2 s later on |
| Final: demotion after 0.5 s, cached records, a burst smaller by a ninth, and a busier machine | 5.7, 4.7 | 43,900, 27,800 | Under 250 ms | 10 s at the median; p99 2 s later on |

- **Weights and priorities.** Searches precede flushes and rounds for 330 ms, and a task loses priority as it computes, so a short one needs no
  estimate to overtake. Flushes and rounds lend each other their weights, so searches never have a larger share than they.
- **A window for cheap queries.** A query changes windows before it sends the tasks that take it over 128 MiB. At first it could be refused
  there after seconds of work, so now only a young one asks. Reads of a few lines count as scans while the backlog in their range is large.
- **Early refusals.** Small tenants that seemed to begin a burst waited behind the large one. They now go first, and the excess waits 0.5 s instead of
  2.5 s once a push has timed out. The first refusals thus still take 2.5 s, which keeps a failover from causing any. 3a9f2a9 shortened the wait
  for all pushes, so one tenant's timeout could hasten another's 503. Its window by mean latency was not ported.
- **Backpressure.** The push window sees only the latency of pushes, which run first, so it admitted 48,000 lines/s, far more than was
  published. A saturated cluster now refuses a fraction of a burst that follows the age of its unpublished data. That bounds the backlog and the
  recovery, and costs accepted lines. It oscillates, because an age reacts late; a control by bytes would not, but needs a capacity to compare them with.
- **Demotion after 2 s instead of 0.5 s** was a wrong guess, and was dropped. Searches still took 19 s at the median in the second 10 s of the burst. Probably
  each then reads over a gigabyte of records, with a third of three cores for all of them. Cheaper scans of records, or one pass for concurrent searches, would help.

## Why backpressure is off

An independent test found that its two signals do not show that a burst exceeds the capacity. Searches, also another tenant's, saturate the nodes,
and a slow bucket raises the age of unpublished data without a failed upload. The load was 14,500 lines/s with a 10x burst on three nodes of half
a core, eight heavy queries of another tenant, and a bucket that took 1.5 s. Data was in memory, and two clusters at a time shared four busy CPUs.

| Version | Length | 429s for pushes | Pushes not accepted in 15 s | Failed incident searches |
| --- | --- | --- | --- | --- |
| ac5f71b | 70 s | 0 | 0 | 29% |
| Backpressure | 70 s | 8,705 | 194 | 37% |
| Backpressure | 60 s | 12,717 | 481 | 34% |
| The same code without it | 60 s | 31 | 0 | 34% |

The run without it had a [false outlier](placement-by-load.md#false-outliers) in the 10 s with its refusals. Backpressure broke P4, and no search gained.
Even in a real overload it cost a third of the accepted lines, which agents drop in the end, whereas a search can be repeated. It is therefore
behind `isBackpressureEnabled`. A better signal might be the time for which flushes and rounds wait for a CPU slot; that was not tried.
