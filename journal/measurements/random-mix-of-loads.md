# A random mix of heavy loads ended nodes of 256 MiB

**Found by** an independent tester (a model), on load, and repeated by a developer (a model).

**How it showed.** Three nodes of 256 MiB on four cores get three of 13 loads at a time, in a seeded random order: large and slow
uploads, many streams and labels, heavy scans, parsed results, slow readers, costly tails and stalled requests. A node above its
limit gets SIGKILL; there is no cgroup. A bystander with 200,000 published lines pushes to each node and searches for its line.

| Run, once each | Kills | Highest peak | Bystander |
| --- | --- | --- | --- |
| Before, 10 minutes | 5 | 262 MiB | 3 requests failed with the killed nodes; searches took at most 2.96 s |
| Before, without pushes of 400,000 lines on one timestamp, 7 minutes | 0 | 208 MiB | No failure; at most 0.37 s |
| After, 10 minutes, the first run's seed | 0 | 230 MiB | No failure in 1,712 searches; at most 0.46 s |
| After the reservations for [wide lines](../bugs/memory/log-queries-extract-unreserved-labels.md) and [backlogs](../bugs/queries/backlog-queries-run-one-at-a-time.md), 10 minutes, the same seed, three cores | 0 | 230 MiB | No failure in 1,657 searches; at most 2.09 s |

**Cause and fix.** Each kill came while a node was publishing, during or after those pushes. See
[many empty lines](../bugs/memory/many-empty-lines-exceeded-memory.md), which also names the tests.
