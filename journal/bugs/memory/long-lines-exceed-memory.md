# Very long lines exceed the memory limit (partly fixed)

**Found by** a developer (a model), with `max_line_bytes` raised from its default of 1 MiB.

**How it shows.** Three nodes of 256 MiB, each client querying one line twice. The table has the highest peak of one run.

| Line | Clients | Queries | Publishing, with one client |
| --- | --- | --- | --- |
| 30 MiB | 1 | 239 MiB | 321 MiB |
| 30 MiB | 9 | 330 MiB | |
| 15 MiB | 24 | 345 MiB | |
| 8 MiB | 24 | 255 MiB | |
| 4 MiB | 24 | 193 MiB | |

With the default, 36 clients that each queried 30 lines of 1 MiB reached 213 MiB.

**Cause.** A line cannot be divided, and a query copies it about twelve times: the record, block, candidate, three steps of the
encoding and the send queue on the worker, and the reply, its decoding and the result on the coordinator. Two of those are reserved.

**What was tried.** A task took the node's permit for oversized results before it decoded such a line, and the response was sent in
chunks. Nine clients still reached 298 MiB, and 24 reached 427 MiB, so the first change was dropped. One query alone nearly fills the
node, so no ordering of queries suffices: the codecs and the RPC layer would have to stream a line.

**Partly fixed for publishing.** The final encoding allocated 18 times the size of such a line. A block with a line over 4 MiB is now
stored with zstd instead of in columns, into a buffer that is allocated once. Compacting a line of 30 MiB peaked at 372 and 374 MiB before,
and at 227 to 258 MiB in four runs since. The cost is that a search decompresses such a block whole.
`TestFinalEncodingCopiesAVeryLongLineFewTimes` shows the change.

No reservation can cover the rest. At its upload, a merge holds its input and its output, 67 MiB for that line, and a node of 256 MiB
grants publishing less than the size of the line. The codecs and the upload would have to stream it.

**Fix for new lines.** `max_line_bytes` was not checked against the memory. A node now rejects an entry whose line exceeds 1/64 of its
`--memory-limit`, or that exceeds this by 64 KiB with its metadata. The check is on the push, since a setting outlasts a change of the memory, and a
refused configuration would stop an upgrade. It never truncates, so a resend through a node with more memory stores no second version of a line.

The first version had 1/256, which stays within the limit. But the documents of b4d8a7ee allow 1/64, and agents drop a rejected line, so that ratio lowered a
documented limit and would have lost lines in an upgrade. With 1/64, clients that query different lines can still exceed the memory:

| Memory | Line | Clients | Highest peak of three nodes |
| --- | --- | --- | --- |
| 256 MiB | 4 MiB | 24 | 288 and 293 MiB |
| 256 MiB | 2 MiB | 150 | 261 MiB |
| 256 MiB | 1 MiB | 150 | 206 MiB |
| 1 GiB | 4 MiB | 150 | 820 MiB |

**Cost.** A raised `max_line_bytes` needs 64 times as much memory. OTLP rejects a line between the two limits, where it used to store it.

**Open.** Lines between 1/256 and 1/64 of the memory, as in the table. A longer line that an earlier release or a node with more memory has stored is still published and returned, with all its copies.

**Tests.** `TestLineThatDoesNotFitTheMemoryIsRejected` and `TestEntryBeyondTheNodeLimitIsRejectedAndChangesNoOtherIdentity`.
`TestPublicationOfAVeryLongLineIsReserved` and `TestQueryForAVeryLongLineAllocatesLessThanTheMemoryLimit` are expected to fail.
The second counts allocations, 16 times the line, and not the peak.
