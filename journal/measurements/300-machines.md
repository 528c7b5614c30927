# 300 machines

**Question.** With the in-sync set, placement by load and batching, do 282 one-core nodes keep their latency through crashes, a replacement, and a zone's
cut and heal, and how many connections does each hold? On one machine, 300 nodes share 32 cores and one loopback interface, so they can carry no burst.

**Cluster.** 282 nodes in three zones with `--memory-limit 2GiB`, eight one-core stores with 20 ms of latency, and three generators of 4 cores.
The command was rehearsed on one machine with 30 nodes.
