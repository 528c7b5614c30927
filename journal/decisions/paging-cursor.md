# A paging cursor in place of an offset

## Problem

`skip=N` counted the entries of a set that pushes change. The command compensated with overlapping pages, counts by exponential search and
restarts, and the web page read its last timestamp again for each page. Two expected-failure tests still showed lines out of order and
omitted lines. With `now` in a template, pages could not be compared at all. `skip` also merged all streams of a timestamp on one worker,
and got 400 when their open blocks exceeded its memory.

## Design

`internal/query/logs/cursor.go` gives the reasoning. A cursor names a timestamp and a stream, and has the count and the digest of the
entries that were returned there. Only that stream is merged. The other streams of the timestamp are a key range of an ordinary search.

| Option | Result |
| --- | --- |
| The last entry's arrival, origin and position, with a digest | Not built. Entries can share all three, and a resend has copies on both sides, so it needs the same merge. A count with a digest is exact by itself. |
| A digest of the entries that arrived before the first page's time | Not built. A retry through a node with a fast clock would be outside the digest, and could move across the cursor unnoticed. |
| A digest up to the latest arrival of the returned entries | It omits a line: the newest push can be ranked by a failed attempt that later leaves the answer. `scripts/check-mutations` keeps this variant. The bound is the latest arrival of any copy that the search has seen. |
| The whole stream key in the cursor | Not built: labels can have tens of kilobytes. A key of 256 bytes or more is found from its prefix and the last entry's hash, in one more round trip. |
| The cursor as a member of `data` | Built first. The recorded Grafana responses changed, and equal queries no longer had equal bodies, since a cursor has a time. A header changes no body. |
| Keeping `skip` | It would keep the silent gaps and the merge of all streams. Ignoring it would give an old client its first page forever, so it gets 400. |
| After a 409, a new query from that timestamp | It would have another `now`. `rewind=true` keeps it. The command also rewinds whenever a page has several timestamps, so it rarely needs a merge. |

## Measurements

`ringlog query --limit 0` over one timestamp, right after the pushes, on three nodes of 256 MiB that shared four busy cores. Each case ran once.
Every run printed each line once, and no node exceeded 205 MiB. The known issue had listed failures at these sizes, for alternating streams.

| Pushes | Lines | Backward | Forward |
| --- | --- | --- | --- |
| 250 of 20 alternating streams with 44 KB of labels | 5,000 | 8 s | 7 s |
| The same, with 20 shared streams | 5,000 | 5 s | 4 s |
| 400 of 20 shared streams with lines of 40 KB | 8,000 | 4 s | 4 s |
| 500 of 20 shared streams with short lines | 3,000,000 | 53 s | 35 s |
| 500 of one stream with short lines | 3,000,000 | 247 s | 72 s |

## What remains

- Each page merges the cursor's stream and timestamp again, twice going backward, so the work is quadratic in those entries.
- An open block holds the keys of all its streams. One stream in many uncompacted objects with long labels can thus still get 400.
  Reducing such blocks to the selected rows before the merge, as records are, would close that.
- The command's memory follows its page, not the timestamp, but is large: 621 MiB for 1.2 million short lines with distinct
  timestamps, and 526 MiB with the previous release, in one run each.
