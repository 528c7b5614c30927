# The copy of an abandoned move accepted nodes

**Found by** an independent tester (a model), on moves of the bucket.

**How it showed.** After `admin rebind` on a copy and then on the former bucket, two nodes still had the URL of the copy. They
acknowledged a push, whose line stayed there. On a bucket of `5dcd682`, the second command also needed a flag that the docs omitted.

**Cause.** The second command saw a bucket that was already bound, and ignored the marker that names the copy.

**Fix.** Without `--former-bucket`, the command takes the marker's URL as the former bucket, which it compares and marks as in any move.
It warns if the copy does not answer.

**Test.** `TestCopyIsRefusedAfterAnAbandonedMove`.

**Cost.** A return takes a comparison. If the copy has changed, as after a node's start, it needs `--former-bucket none`.
