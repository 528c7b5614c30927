# A read describes one response, not the stored object

## Problem

Three scripts showed wrong answers or a lasting 503 after a flipped bit, a false 404 or a deleted marker. In the first two, the
catalog reasoned "this object is corrupt, so every node fails on it, so I can skip my write". Only one node's response was corrupt.

An audit of each branch on a missing or corrupt object found more of that kind:

| Code | Effect of one faulty response |
| --- | --- |
| `FindLatestTimestamp` | The watermark omitted a manifest, so queries could skip it |
| `ReadMissingLevel0` | A recovery did not wait for a missing object |
| `DeletePublishedLevel0` | It deleted the last copy of a missing deferred section |
| A rebuild, a restore, a deferral | They copied the corrupt bytes, and the intact source was later collected |
| `abandon-object`, `verify` | They deleted or reported an intact object |
| The move marker, WAL positions, registrations, the settings marker | A false 404 dropped evidence. The JSON of the ring package has no checksum |
| `CoverDeferrals` | It listed before it advanced the root, so it covered a deferral that it had not seen |

Merges, joins and probes verify checksums and only fail. The disk cache is evicted and bypassed after corrupt data.

## Options

- **Read again at each of those branches.** The next branch would lack it, and it does not help objects without a checksum.
- **Repeat a 404.** At the 15% fault rate of the chaos script, 2% of reads would still be wrong. A listing is another kind of request,
  and garbage collection already relies on it.
- **Trust only an MD5 ETag.** Encrypted buckets have none, and decayed bytes would never count as damage.
- **List the deferred sections at each manifest read**, instead of recording them. It adds a listing to most cold queries.
- **List them whenever the marker is missing.** Tried. A tenant without a manifest then got 503 where listings of `level0/` take over 15 s,
  as delete markers may cause. Now only a root without a marker causes the listing, and a deferral ensures that its tenant has an object.
- **Read every range twice.** It doubles the traffic of queries and merges, which verify checksums anyway.

## Decision

`bucket.VerifyReads` wraps every endpoint: a 404 needs a listing, and a body its MD5 or an equal response. Code that copies or
condemns ranges sets `bucket.WithRepeatedReads`. The cost is a listing for each real 404. The first publication of a tenant sent five listings
instead of one (15,016 against 3,001 for 3,000 tenants). Two were needless: the listings of the marker and of the objects confirm a missing root,
and the first commit need not read the marker again. The probe of the bucket ignores its 404, and lists nothing either.

A fault that repeats exactly still passes, as in the first script. So the catalog also fails each step that the bucket has not stored. The
price: if a tenant's root and marker are both damaged, its shared level-0 objects stay unpublished until a rebuild.

A rebuild and the commit of deferred sections raise a mark by advancing the ring version, which every query already passes to the
manifest cache. A call to the replicas would need a new method and a quorum of each partition, and these events are rare.
