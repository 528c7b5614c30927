# Verifying many small tenants

**Problem.** `ringlog admin verify` took over 90 s for 12,000 tenants. It ran 16 at once, each with about ten sequential round trips, and
read ledgers and level-0 footers one by one.

It now runs 64 of each at once, which leaves a node's pools of 192 connections room for flushes and queries. Only 16 may be large
tenants, so their memory is as before. A tenant with up to 256 KiB reads each object with one request.

With `--bucket`, 11,914 objects of 12,000 tenants, 20 ms of latency and 4 shared cores, it took 154 s and 47 CPU-s before (one run), and
20 and 21 s and 22 to 23 CPU-s after. The two changes were not measured separately. The days of one tenant are still sequential.
