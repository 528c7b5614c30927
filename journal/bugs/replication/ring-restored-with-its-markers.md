# A ring that is restored together with its version markers may be trusted (open)

**Found by** the maintainers, as a limit of the version markers.

**How it shows.** `ring/` and `versions/ring/` go back to an earlier state while no node runs. A node with an empty disk then starts
under the old ring, unless a key in the bucket names a later partition.

**Cause.** The bucket then equals a state that it really had, as far as the ring is concerned. Only a running node, a data
directory or a later data key is evidence of the rollback, and each of those is checked.

**Why it has no fix.** If the later partitions have flushed nothing, the rollback leaves every object of the bucket as it was at the earlier
time. A new node then reads the same bytes as one that started at that time, which must be accepted. A further copy of the version
under another prefix would only move the limit to a restore that includes that prefix. Run `admin restore` on a restored bucket.

**Tests.** `TestRingThatIsRolledBackWithItsVersionMarkerIsDetected` is expected to fail.
