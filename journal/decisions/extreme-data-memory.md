# Memory on extreme data

## Problem

The [promise check](../measurements/promise-check.md) exceeded a limit of 256 MiB with two inputs. The querier's shares also added up to
135% of its budget.

## Changes

Peak RSS of the worst of three nodes, over pushes, queries, flushes, resends and a compaction; one to three runs each.

| Input | Before | After |
| --- | --- | --- |
| 120 lines of 1 MB with one stream and timestamp | 357 MiB | 326 MiB |
| 58 MB of random label values | 379 MiB, in streams of 240 KB | 205 MiB, in streams of 48 KB |
| 120,000 lines of 365 bytes, `limit=50000` | 196 MiB | 188 MiB |

- Large results now displace the querier's caches, so the shares in use stay within 100%. Large listings are still
  beyond that.
- A backward query kept up to 2,048 ties of any size beyond its limit, so `limit=3` got 400. It now keeps 4 MiB, and
  otherwise reads the ties in a second pass.
- A stream's labels are limited to 48 KiB, just above the 45 KiB that Loki's default limits admit. Alone, this
  left peaks of 296 and 304 MiB.
- Compaction reads only the block list of an input's index, not its label values (242 MB in one profile). Its peak fell
  from 304 to 201 MiB, but that run reached 444 MiB in a flush with concurrent queries.
- A record's raw size, by which flushes and scans are cut, left out stream keys. It now counts key bytes beyond 1 KiB
  three times, which leaves ordinary streams unchanged. The peak fell to 200 to 205 MiB in three runs.

## Wrong guess

The limit for each stream was expected to solve the label case. Heap profiles showed that the total matters, not the
size of a stream: the label index of a section is built and parsed whole, at about four times the size of its values.

## Not solved

`mergeTies` holds every block that has the timestamp (189 MB in one profile). Streaming it needs one pass that hashes
the lines and a second that emits them.
