# The cost of a line, by stage

**Question.** A line of 1.5 KB must cost 40 µs at the production baseline. Where does the time go, and what is the limit of each stage?

**Answer: 61 µs instead of 65 in the second minute of the production load (4ea045b6), and 52 in the burst. The target is missed.** The first minute costs 55, before
the smaller tenants are published, and the minute after the burst 66 to 72.
The limits add up to 18 µs, but no function of Ringlog has over 2.2% of the time.

## Stages

Go profiles of 20 s on 126 nodes of 8 cores, divided into exclusive stages and scaled to the nodes' CPU time. The first column is 113 nodes of [94c957e7](full-size-with-slices.md) at second 80. The others
are 22 and 23 nodes of d6a115ef, at seconds 35 and 115 of a shorter run. A limit is an estimate, from single-core speeds with warm caches.

| µs a line | 94c957e7 | d6a115ef | Its burst | Limit | How the limit was counted |
| --- | --- | --- | --- | --- | --- |
| HTTP and the body | 2.7 | 2.5 | 2.1 | 0.7 | 30 µs a request, and 0.5 ns for each of 795 bytes |
| Admission, leases, forward | 2.4 | 2.2 | 1.6 | 0.2 | 25 µs a push |
| Decompression and parsing | 4.0 | 3.9 | 2.8 | 1.2 | 2 cycles a byte |
| Record encoding | 5.8 | 5.2 | 4.3 | 1.2 | 2 cycles a byte |
| Transport | 8.4 | 8.2 | 6.0 | 4.1 | 2.2 ns for each of 1,760 bytes under TLS, and 9 µs a call |
| WAL: write, sync, replies | 4.9 | 3.6 | 2.5 | 0.6 | 1,740 bytes in commits of 1 MB |
| Appends, summaries, notices | 3.4 | 2.9 | 2.9 | 0.3 | Three checksums and copies |
| Slice: read and sort | 1.7 | 1.9 | 1.8 | 0.9 | 2.3 GB/s, and one copy |
| Slice: SHA-256 identities | 1.3 | 1.3 | 1.4 | 0.5 | 16 lanes |
| Slice: final encoding, index, summary | 8.4 | 8.2 | 8.3 | 3.5 | 6 cycles a byte |
| Slice: read-back and sketch | 3.4 | 3.3 | 3.5 | 1.2 | 2 cycles a byte |
| Slice: tables and commits | 1.3 | 0.8 | 1.3 | 0.3 | Three cache misses |
| Level 0: flush; publication | 2.8; 2.3 | 2.9; 0 | 1.6; 2.4 | 0 | Slices for all larger tenants |
| Upload, other bucket requests, disk cache | 3.3 | 2.0 | 3.0 | 0.7 | 1.7 ns for each of 400 bytes |
| Searches | 3.9 | 2.4 | 4.7 | 2.4 | Not estimated |
| Garbage collector; Go scheduler | 1.4; 3.3 | 1.0; 3.4 | 1.4; 1.9 | 0 | |
| Other | 0.4 | 0.4 | 1.1 | 0 | |
| **Total** | **65** | **56** | **55** | **18** | |

Of the 9 µs between the first two columns, about 3 come from [aligned appends](../decisions/aligned-appends.md) and fewer copies, and 2.3 from publications that had not begun yet.
The machines spend about as much time again outside the process, on tunneled packets.

**For each push** of 120 lines, d6a115ef made 4.1 calls between nodes: 2.5 appends, 0.6 forwards, 0.23 lease renewals, 0.14 summaries, 0.4 for searches and 0.1 for tables. It took 0.7 syncs
(1.1 before) and 105 packets at both ends (126). System calls were not counted there. Under `strace`, a local node made about 30 for each push: 9 `futex`, 7 `read`, 7 `epoll_pwait`, 4 `nanosleep` and 3 `write`.

## Later changes

Both variants ran at once on four CPUs, once each. Two equal binaries differ by 1% that way.

| Kept | Gain by itself |
| --- | --- |
| Pooled forwards, no buffer above TLS, the WAL's checksum while cached, Huffman arrays off the stack (88b36b7e, in d6a115ef) | 2% together |
| Eight hashes before their table exchanges in the record encoder (d7e5cfaf, in d6a115ef) | A third of that function in a benchmark, or 0.3 µs |
| SHA-256 in 16 lanes of AVX-512, prefetching in slices (877d09ea) | 1,045 → 477 ns a line in a benchmark; 40% of the stage on `dense` and on `varied-bulk`, but only 17% on 126 nodes, relative to the final encoding |
| A rolling prefetch in tables | 36% of that stage on `varied-bulk` |
| One growth of the stack before a bucket request (09bb3051) | 2% of a short `varied-mixed` |
| [The third copy as a hedge](../decisions/third-copy-as-a-hedge.md), off by default | 12% |

| Not kept | Result |
| --- | --- |
| Profile-guided optimization, with the cluster's profile | 2%, as before, for minutes of each build |
| Huge pages for the heap | 2 to 5% less user time, and 7% less of all with one-line pushes. But first touches of 2 MiB raised the kernel's time by up to 40%, and p99 by 10 to 75%. |
| Huge pages for the program's text | 2 to 3%, for 30 MB of memory |
| `GOGC=600` | 1 to 2%, for three times the memory |
| A match table of 15 or 14 bits | 10 or 12% of record encoding, for 0.4 or 1.1% more bytes between zones, which cost ten times as much |

I had guessed that the hosts disable speculative store bypass, which would have explained the slow table loop. A test loop showed that they do not.

## Input formats

CPU µs a line of three nodes until the acknowledgement, for lines of real node logs from one waiting client; single runs. No format is an outlier.

| | Loki JSON | With metadata | OTLP | OTLP JSON | NDJSON | Bulk | With IDs | Splunk | Raw |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4,000 lines | 3.4 | 4.1 | 3.2 | 6.5 | 5.4 | 6.3 | 9.9 | 4.4 | 3.1 |
| With gzip | 3.3 | 3.5 | 5.3 | 7.0 | 6.2 | 5.2 | 5.9 | 4.4 | 3.6 |
| 10 lines | 483 | 299 | 304 | 457 | 292 | 554 | 435 | 394 | 406 |

## Against VictoriaLogs

Lines per CPU-second, in three alternating runs on an idle machine with five cores for each system and workload. Both commits use slices. **The closed loops got slower.**

| | `varied-mixed` | `varied-long` | `varied-bulk` |
| --- | --- | --- | --- |
| c5c249a5 | 25,718; 27,174; 28,752 | 9,297; 11,726; 11,960 | 54,875; 75,681; 74,386 |
| da9686bf | 26,019; 26,153; 25,456 | 10,675; 10,613; 10,765 | 66,696; 67,705; 70,406 |
| VictoriaLogs, median | 16,375 | 6,542 | 35,520 |

In one pair of profiles of `varied-mixed`, the AWS SDK explained half of the difference: bucket requests took 10.1 s instead of 6.4, and its deep stacks more. On `varied-bulk`, tables took 11% instead of 7%, which the rolling prefetch has
since undone. The ID sketch of compaction decodes each line again, for 8% of `varied-bulk`.

## What stands in the way

- Decoding, both encodings and the read-back take 24 µs, in assembly or in flat profiles.
- The code of a push runs with cold caches: finding its HTTP route took 10 µs. Only longer batches warm them, at a higher p99.
- Transport follows the bytes. `crypto/tls` copies each three times, and its AES-GCM reached 2 GB/s. Kernel TLS was not tried.
- Tenants below 3 MiB/s are encoded three times, through level 0.
