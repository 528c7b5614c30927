# Searches over 30 days

`ringlog-bench --workload month --objstore-latency 35ms --memory-limit 4GiB` at 5630fe68: 31 million lines, 18 GB, stored as 2.3 GB.
Three nodes, the store and the generator shared 4 cores of a loaded machine. This is one run, and all answers were right. The lines
are backdated and compacted by force, which gives another layout than aging does.

| Search | Cold ms | Cold CPU-s | GETs | MB | Warm ms | Warm CPU-s | Target |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Level histogram | 681 | 1.1 | 947 | 101 | 95 | 0.17 | |
| p99 by service | 2,732 | 4.9 | 5,441 | 631 | 259 | 0.52 | 2 s cold |
| Rare word (a request ID) | 2,048 | 4.7 | 4,829 | 1,271 | 277 | 0.88 | 400 ms cold |
| ID as a JSON field | 1,837 | 2.3 | 4,164 | 284 | 142 | 0.48 | 500 ms cold |
| Ten panels over 7 days | 2,557 | 6.3 | 5,416 | 582 | 276 | 0.81 | 100 ms warm, and 5% of the cold CPU time |

Every target is missed. The request ID reads 55% of the stored bytes.

One pair of runs with 3 million lines compares the cold reads with those of 935cc03. They have grown; the cause was not isolated.

| Search | GETs | GETs of 935cc03 | MB | MB of 935cc03 |
| --- | --- | --- | --- | --- |
| Level histogram | 153 | 119 | 13 | 13 |
| p99 by service | 876 | 530 | 105 | 57 |
| Rare word (a request ID) | 1,012 | 822 | 125 | 124 |
| Absent word of letters | 658 | 469 | 46 | 44 |
| ID as a JSON field | 655 | 519 | 35 | 28 |
| Ten panels over 7 days | 1,202 | 997 | 131 | 101 |
