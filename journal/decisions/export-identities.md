# An export carries the identities of its rows

**Problem.** An import of version 2 derived identities from the content, and queried the target before each batch to guess which rows it already had
(`stored_copies.go`, 272 lines, which ran the server's decoder in the client). Seventeen entries in `bugs/` concern imports. Without the scope `read`, or
beside another import, it repeated lines, or lost one that differed only in its level.

**Design.** The export asks for `identities=true`, and writes each row's origin and occurrence. The import names them in its push, so the result depends on the row alone.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Two tenants have one equal push with coarse timestamps, so one origin | Copying the origin merges their lines. Always mixing in the source repeats the lines in their own tenant, and after a second copy | XOR with a hash of the cluster and the tenant, at the export and again at the import. `GET /import/push` gives the target's hash to a token that can only write |
| The target has an expired copy of the row | `#identity` keeps the origin, so the row could be dropped for the hidden copy | `#pushed_identity`: the origin before any exemption, to which the target applies its own |
| The order of equal timestamps | Copying the source's arrival time would order them across imports too, but tails, deletions and usage rely on an arrival that the server chose | The order of the rows. The server adds a microsecond at each change of origin, so one push holds up to 257 origins of a timestamp |

**Cost.** A filtered import before the whole one now leaves its lines first within their timestamp. The verification reports that; the import used to stop before it, if it could read.
Version 2 files, which Loki still gives, keep their derived identities without the query, so they can repeat lines that an agent has pushed with a key or a shared timestamp.

Both commands are slower. For 300,000 lines with one metadata pair, against one cluster of three nodes, in three alternating runs of the commands of 7bdf6f3e and 889c0eb1:

| | Version 2 | Version 3 |
| --- | --- | --- |
| Export | 1.9, 2.6, 2.2 s | 2.7, 4.5, 2.6 s |
| Import with verification | 2.4, 2.4, 2.3 s | 3.8, 3.4, 2.9 s |
| File | 59.8 MB | 69.4 MB |

The export parses and rewrites the fields of each row, and the server sends each metadata pair twice. Neither was optimized.
