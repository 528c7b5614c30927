# The promises under faults, on 3 to 150 nodes

**Method.** An independent tester (a model) ran 21adf963 as processes on 17 shared CPUs, recorded the clients' requests, and checked the record with a checker of its own, which
caught nine injected defects. One tenant burst to about 9.5 times its baseline. The faults were kills, pauses, cut links, SIGTERM and emptied disks, of single nodes, the controller and whole zones.

| Nodes | Load | Faults | Lines acknowledged | Answers checked | Longest time until searchable |
| --- | --- | --- | --- | --- | --- |
| 150, default timers | 417 s | 8 | 1,024,678 | 31,762 | 12.5 s |
| 150, short timers | 451 s | 8 | 1,116,866 | 36,214 | 16.0 s |
| 3, short timers | 231 s | 8 | 1,542,944 | 12,544 | 12.0 s |
| 6, random faults | 319 s | 18 | 1,350,726 | 15,625 | 11.6 s |

**Result.** No line was lost or repeated, no answer was wrong, and neither the burst nor a quiet tenant got 429. The times include the client's attempts at faulty nodes; they exceeded 5 s only during
a pause or a cut. In the small clusters, the large tenant was checked by counts and a sample. Separate runs showed two bugs, of a tail after a pause and of queries beside a starting zone.
