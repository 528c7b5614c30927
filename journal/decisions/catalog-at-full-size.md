# The catalog and the bucket at full size

## Who used the bucket in the baseline

[The production run](../measurements/full-size-with-slices.md) wrote 537 and read 325 bytes a line from second 60 to 120. Its metrics divide that as follows.
Compaction never ran, since its first pass comes after 15 minutes, so it did not compete with the burst. Its weight among the classes is 6, against 65 for slices.

| Work | MB/s written | MB/s read | CPU slots of 151 |
|---|---:|---:|---:|
| Slices, 59% of the lines | About 600 | | 72 |
| Level 0 of the other tenants | 898 | | 10 |
| Their publication and packs | About 650 | About 700 | 11 |
| Workers, which cache the published objects | | About 570 | |
| Manifests; searches | 4 | 9; 7 | |

The replica that publishes has usually flushed the objects, and keeps them in its disk cache. It now reads them there, and draws object IDs until one places the output
on itself (`8b0b9564`). A placement key would do that too, but counts take one as the sign of a large tenant. After any error, a merge is repeated from the bucket.
With 300 tenants on six nodes, 928 bytes read a line fell to 2. The next full-size run read 44 bytes a line in its burst, while publications ran, against 377.

That run also made 16,000 listing requests a second, for at least 1.5% of its CPU time. Its 30,000 tenants were new, and the proof of that lists each of 88 endpoints twice.
The tenants that a packing commits were too few to share listings. They now share those of the packed ones (`03b19096`). One endpoint has no such cost.

The full run of `4ea045b6` wrote 591 and read 84 bytes a line at the baseline, and 425 and 64 in the burst, with 207 listing requests a second. It writes more than before because
its publications keep up. About 310 MB/s of its baseline's reads are not those of searches. They may be publications of objects that another replica has flushed; that was not confirmed.

## A burst of slices

`BenchmarkBurstOfSlices` commits 170 objects at a time to a bucket in memory, with the cache of a node with 16 GiB. A search lists 15 minutes. One run each on two cores,
before and after `6dca6570`:

| | 100,000 objects | 400,000 |
|---|---|---|
| Commit | 14.5, 5.6 ms | 11.4, 6.5 ms |
| The owner's first listing after it | 3.4, 0.12 ms | 9.0, 0.33 ms |
| Its requests | 1.4, 0 | 3.6, 0 |
| Another node's first listing | 3.3, 2.9 ms | 3.3, 3.1 ms |
| A repeated listing | 0.08, 0.07 ms | 0.35, 0.11 ms |
| The owner's cached pages, of 384 MiB | 384, 66 MiB | 384, 208 MiB |

The tree already cost only what changed. The cache did not: it evicts by frequency, so the replaced leaves stayed, and their successors were refused. The committer now
evicts the leaves that it has replaced after 10 s, and caches the pages and the root that it writes. Objects with equal roll-ups share them, which the benchmark's
four distinct ones may flatter. `VisitLeaves` copies nothing, and `ListChanges` compares two roots by their unshared pages (`57ce6ae4`).

A refused attempt of a commit wasted all its pages. One seed of the simulation timed out while it deleted 4,000 of those. The next attempt now reuses the pages that it needs again.

## Garbage collection

A collection listed all objects twice for each 2,097,152, to bound its hashes to 16 MiB, and read the pages one at a time. `TestCollectionListsEachObjectOnce`, with
100 ms for a page of a listing and 50 ms for other requests, in simulated time:

| Objects | Before | After `2cf96390` |
|---:|---|---|
| 1,000,000 | 2,000 requests, 5 minutes | 1,000, 1.8 minutes |
| 5,000,000 | 30,000, 75 minutes | 5,000, 8.9 minutes |
| 15,000,000 | 240,000 by calculation; the run was stopped | 15,000, 27 minutes |

It now holds 8 bytes for each object, which no memory class reserves. A Bloom filter would be smaller, but an erasure needs a collection to find everything.

The tenant's lock kept a collection from closing the epoch of a long merge. Publications already survive that by a repetition in a later epoch, so compactions now do the
same, and a collection takes no lock. That alone would still let one tenant's merge of hours delay its node's next pass, so passes overlap, and skip the running jobs.
