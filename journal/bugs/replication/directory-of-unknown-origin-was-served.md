# A directory with a corrupt identity file was served in another cluster

Found by an independent tester (a model), on storage.

**Symptom.** A node started on the data directory of another cluster, whose `identity` had a flipped bit. Its cluster then
returned the other cluster's lines.

**Cause.** A missing or corrupt `identity` counted as a new directory, but the WAL's records were restored. No record names its
cluster.

**Fix.** `wal/owner` repeats the cluster ID and the node ID, and replaces a damaged `identity` in the check of the owner. A
directory that has records or notices and neither file is refused, and so is one whose two files disagree.

**Test.** `TestDirectoryWithACorruptIdentityIsServedOnlyForItsOwner`.

**Cost.** A new file. A directory of an earlier release gets it at its first start. If its `identity` is corrupt before that,
the node refuses to start, and the operator must empty the directory.
