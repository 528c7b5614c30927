# A node started on a copy of any bucket endpoint but the first

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** `--bucket` had several endpoints. The second was copied to a new store, and one node was restarted with that store in
its URL. It flushed acknowledged lines there, and its peers dropped their records. Queries of 3 of 12 tenants then got 500.

**Cause.** `compareBuckets` took the first endpoint for the whole bucket, both by its store ID and by its probe. So did the probe among
peers. For the same reason, `admin restore` took a URL with a copy of only the first endpoint for a copy, and would have rewritten the
original's objects on the others.

**Fix.** The probe is written to every endpoint. A URL is accepted only if each endpoint is provably the listed one of the same index,
and counts as a copy only if none is. A URL that an earlier release has already listed stays listed until `admin rebind`.

**Test.** `TestCopyOfAnyOneEndpointIsRefused` in `internal/bucket/identity`.

**Cost.** A start writes and deletes one more object on each further endpoint, and up to three peers read it. Only the first endpoint
has a recorded store ID, so a later `ringlog objstore` that gets a new port needs `admin rebind`, as any other store does.
