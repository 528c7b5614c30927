# Manifests, commits and garbage collection

## Problem

The largest production tenant has about 15 million objects (500 TB in objects of 33 MB). Planning one hour must take at
most 3 sequential round trips and 100 ms, a commit must not slow down with size, and the 30,000 small tenants should
need one request. The only primitive is a conditional PUT whose reply can be lost, and any process can pause forever.

## Structure

| Option | Verdict |
| --- | --- |
| One object for each tenant | About 300 bytes for each object with key bounds, so gigabytes for each commit. Rejected by arithmetic. |
| One page for each hour, listed in the root | 20,000 objects in the page that every commit rewrites, and 720 pages for a tenant with 30 objects. Not built. |
| Copy-on-write B-tree by time, with a buffer of 128 objects in the root | Built. |

Measured with a synthetic manifest of 15 million objects, half-full pages and full-length key bounds, on the in-memory
bucket (`go test ./internal/catalog -bench .`, AMD EPYC, shared with other work):

| | Result |
| --- | --- |
| One hour (31,000 objects), cold caches | 3 round trips; 18 to 20 ms in three runs, 60 ms in a fourth |
| Commit | 0.3 to 0.5 ms and 3 requests; every 129th commit also reads and writes 2 pages |

I expected to need a custom binary encoding for the 100 ms. CBOR arrays were fast enough.

The final form conflicts with the planning target: if a day of this tenant were one sorted run, every hour would
overlap all 500,000 objects of its day. Background compaction therefore seals a run that it merged from 4 GiB or more.
The price is that duplicates between sealed runs stay in storage, and only queries remove them.

## Lost replies (T2)

The simple rule, "upload again unless the key is there", discards a whole compaction when a request is lost. A root
whose version has not changed proves that the PUT has not applied, and a second PUT with the same condition excludes
the first. So the key is abandoned only if the version has changed and the key is absent.

Repeated publishes were the larger source of copies: one failing tenant makes the partition retry all the others. A
record of finished tenants in memory does not survive a takeover by another replica. The root therefore remembers the
level-0 objects of recent commits, until the ledger has them. The same check makes concurrent publishers store one copy.

## Deletion

Tombstones in the root would be exact, but would make each commit of a large tenant carry 10 minutes of replaced keys.
Instead the committer queues replaced keys in memory, and a collection every 6 hours finds what a crash loses.

With a single epoch, every collection would abort the uploads in progress. The root has two numbers instead: the epoch
for new keys, and the oldest epoch still accepted. A background collection closes only the previous epoch. It first
lists the tenant, and writes nothing if there is no garbage, which is the usual case.

## Known limits

- Collection holds the 64-bit hashes of 2 million references in memory, and lists the tenant once for each such group: 8
  listings for 15 million objects. With 262,144 whole IDs in a map it was 58. A collision only spares garbage until the
  next collection, which has another seed. Keys that start with a hash would make each pass a listing of one prefix.
- Every commit of a tenant changes one root. The largest production tenant needs about 6 commits a second for publishing,
  which is near the limit of a conditional PUT with 20 to 50 ms of latency. This is arithmetic, and was not measured.

[Divided compaction](divided-compaction.md) describes how several nodes merge one tenant.
