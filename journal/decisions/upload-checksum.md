# CRC-32C for uploads

The store must verify each upload, because the WAL copies are dropped after it. `Content-MD5` [works everywhere](object-store-access.md), but
costs the node about 2 ns a byte.

| Option | Result |
| --- | --- |
| Always send CRC-32C | Unsafe. SeaweedFS 4.18 answers 200 to a wrong one. |
| Send it once the endpoint has refused a wrong one, as `3a9f2a9` did | One probe says nothing about another gateway behind the same address, or a later downgrade. |
| **Also require each response to repeat the checksum, and otherwise upload again with MD5** | Chosen. A conditional PUT cannot be repeated, so it keeps MD5. |

A PUT of 16 MiB took 95, 94 and 93 ms of CPU time with MD5, and 64, 63 and 65 ms with CRC-32C, for the client and the simulated store together
(alternating). The store still computes the MD5 for the ETag, which [verified reads](verified-reads.md) use. By calculation that is about 2% of
`varied-bulk`, and it did not show there: a million lines took 11.5, 12.6 and 13.1 CPU-seconds with MD5, and 11.8, 12.8 and 12.4 with CRC-32C.
`3a9f2a9` had measured 9% with a store that computed no MD5.

On SeaweedFS the probe keeps MD5, and uploads that a proxy damages are stored intact after a retry. No real store that verifies CRC-32C was tested.
