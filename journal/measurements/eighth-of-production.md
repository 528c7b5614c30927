# An eighth of the production load

**Question.** At 500,000 lines/s of 1.5 KB, do publishing and searches keep up, also beside a slow and a killed node, and which work takes the CPU time?
One machine cannot answer it: the nodes need about 26 cores, and the generators 15.

**Cluster.** Nine nodes of 8 cores with `--memory-limit 12GiB`, as in the review of 0d9a875; eight stores of 2 cores with 20 ms of latency, for their disks;
four generators of 8 cores. The command was rehearsed on one machine with six nodes and 20,000 lines/s.
