# A move accepted the objects of a restore drill

**Found by** an independent tester (a model), on moves of the bucket.

**How it showed.** A drill with pushes ran on a restored copy, and the stopped original was then copied over it. `admin rebind` passed.
The nodes waited for `repair-ring`, after which the moved cluster returned lines of the drill.

**Cause.** The comparison ignored objects that only the copy has, since a repeated copy keeps those that the cluster has deleted.

**Fix.** No node deletes a key under `ledgers/`, `manifests/`, `ring/` or `versions/`, so the command refuses such a key that only the
copy has. The docs ask for an empty bucket. A drill that has created no such key is not detected.

**Test.** `TestMoveOntoTheObjectsOfAnotherClusterIsRefused`.

**Cost.** Two more listings of each of these prefixes.
