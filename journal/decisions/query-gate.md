# One gate for each tenant, on its owner

This replaces the windows of [query-admission.md](query-admission.md). `docs/isolation.md` has the rules.

## Problem

A line costs a search about 700 ns until it is encoded, and 7 ns afterwards. A small backlog therefore made searches costly, they outweighed the
rounds by 110 to 65, and the backlog stayed. The windows shrank only once queries were late, and refused a scan only after its listing.

## Design

afbbd42f forwards each query to its tenant's owner, passes it through one gate, and lowers the weight of searches from 110 to 20.
The three parts were not measured apart.

| Question | Options | Choice |
| --- | --- | --- |
| What is forwarded | A permit only; the request | The request, without its credential. The receiving node authorizes before and after. Equal requests can then share an execution |
| Large responses | One message; the receiver pulls chunks; the owner pushes them | It pushes, inside one open call. A dead receiver then cancels the query, and needs no timer |
| The wait | 429 after 0.5 s; after 5 s; 0.5 s with a bounded deferral | Deferral. 0.5 s alone refuses a dashboard on an idle cluster, and 5 s makes every refusal slow |
| Slow queries | A permit expires after 1 s, up to 16 running; reserved permits by kind | By kind, since 06437f1f |
| Hedging | When late; when the owner is silent or fails | When late only for `narrow`. Any other hedge opens a second gate in each overload |

## What failed

A run on 33 machines, and a model that tested the running cluster, found these in the first version:

- Counts that took a minute held all 16 permits, so cheap searches got 429. Expiring permits only delay that.
- Deferred queries were refused after 20 s, which was the p99 of the refusals. They now start or time out.
- Each 0.2 s of silence of a busy owner repeated all its long queries on the successor.
- An owner that could be called, but reached no replica, answered 503 for all its tenants. c2ceb214 asks one further node.

The age from which a queue defers no more queries is a trade-off, in the model of `shared_worker_test.go`. So is the time after a refusal
in which it defers none. They are 3 s and 20 s; the measurements below had 2 s and 5 s, or no such age.

| Age; time after a refusal | p90 of answers at 1.2 times the capacity | A stall of 3 s | 30 panels of 2 s on one worker |
| --- | --- | --- | --- |
| 2 s; 5 s | Under 1.5 s | Refusals | Refusals |
| 3 s; 5 s | 2.5 s | None | Refusals |
| 6 s; 5 s | 7.2 s | None | None |
| **3 s; 20 s** | Under 1.5 s | None | Refusals |
| 6 s; 20 s | 2.5 s | None | None |

## Measurements

Nodes, generator and bucket shared three virtual CPUs of a host whose load average was 14 to 78. Its speed varied about twofold, so CPU time
per line is given with each run. Searches retry a 429 for a minute: 429s count attempts, and "failed" counts searches.

**A stall.** `ringlog-bench --scenario stall --incident-rate 2`, for 120 to 150 s: 29,000 lines/s and 12 searches a second. All answers were right.

| Commit | µs a line | 429s | Failed | Median under 1 s, after the stall's end |
| --- | --- | --- | --- | --- |
| 7bdf6f3e | 69; 64; 56 | 15,359; 4,239; 1,686 | 5.0%; 0; 0 | Not in 75 s; not in 55 s; 25 s |
| afbbd42f, or its draft | 55; 50; 58 | 413; 34; 971 | 0; 0; 0 | 15 s; 15 s; 25 s |
| 06437f1f; c2ceb214 | 61; 66 | 1,566; 6,666 | 0; 0.1% | 15 s; not in 45 s |

In the last run, the records fell from 1,303 MB to 399 MB within 35 s of the stall's end, but the retries kept the gate full. The last two runs
had no alternating control, so it is unknown whether the host or the shorter deferral caused their further 429s.

**A rolling restart.** `--scenario rolling-restart --nodes 4`, one node each 10 s, with 14,500 or 17,000 lines/s before the burst. **It shows no reliable gain.**

| Commit | Runs without a failed search | Runs with failed searches |
| --- | --- | --- |
| 7bdf6f3e | 3, with 0 to 177 429s, at 44 to 48 µs a line | 4, with 0.3% to 37% failed, at 56 to 92 µs |
| With the gate | 2, with no 429, at 38 and 42 µs | 3, with 3% to 41% failed, at 50 to 81 µs |

Two further runs with the gate failed while a compiler used the same CPUs. A collapse itself raises the time per line, so cause and effect are
mixed. The comparison must be repeated on a quiet machine.

**Fifty viewers.** `experiments/isolation -loads viewers -duration 30s`, two alternating runs each, of 6,000 panels beside 30,000 lines/s:

| Commit | 429 | p95 of the answered panels | Cores |
| --- | --- | --- | --- |
| 7bdf6f3e | 34%; 52% | 1.7 s; 2.4 s | 2.2; 2.0 |
| 7cee789a | None | 0.67 s; 0.73 s | 1.6; 1.7 |

The panels' ranges are aligned to their step. Requests whose `end` differs share nothing.

## Later changes

**Narrow queries get half of the limit** (e54a8ffe). At 126 partitions, 36 probes a second of 0.25 s each filled 8 permits at the baseline.
A wide shard also has [several owners](query-owners.md).

**Slow dashboards** (6024ef72). The age of 3 s no longer limits the first 32 deferred queries while one finishes every 3 s. The model then refuses none of 30 panels of 2 s, and its other cases
keep their limits. A fixed minimum alone would also defer 32 queries in each complete stall.
