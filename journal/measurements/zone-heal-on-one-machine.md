# A zone's heal with up to 300 nodes on one machine

**Found by** developers (models), in runs on many machines before 7bdbd10: after a zone healed, searches on 100 to 300 nodes took over 30 s.

**Method.** Nodes of 512 MiB and one scheduler thread ran in one network namespace, and shared their cores with the object store and
`ringlog-bench --workload test-scale --burst 10`. A firewall cut every third node off from the others and the bucket from second 30 to 60.
Clients still reached those nodes, and the latencies include their retries. Each row is one run of 130 s.

| Commit | Nodes | Cores | Lines/s | Slowest incident search: in the cut; in the next 10 s; later | Incident searches that got 429 after the heal | Wrong answers |
| --- | --- | --- | --- | --- | --- | --- |
| 16137fa | 102 | 4 | 3,700 | 11.7 s; 8.4 s; 0.8 s | 91 | 0 of 1,736 |
| 8f6d5a8 | 120 | 16 | 19,500 | 8.9 s; 1.8 s; 0.3 s | 6 | 0 of 1,831 |
| 8f6d5a8 | 300 | 16 | 14,600 | 14.3 s; 8.1 s; 1.4 s | 77 | 0 of 1,826 |

No push was refused after the heal, and every request succeeded on a retry.

**Result.** The collapse did not show, so nothing was changed for it. These runs had a fifth or less of the earlier load, and no network
between the nodes, so they do not show that it is gone. No test for it could be built.
