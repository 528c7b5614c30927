# Expired lines stayed in packs

**Found by** a review of the journal; an independent tester (a model) reproduced it. The hidden text stayed for up to 13 more hours.

**Cause.** Only a compaction removes expired entries, and it sees no pack.

**Fix.** A packing commits a tenant instead of packing it if one of its lines could expire within `--pack-interval`, by its shortest retention.

**Remains.** Lines that are already packed when a retention is shortened.

**Cost.** Three PUTs in each packing for a tenant that pushes such lines.

**Test.** `TestPackingCommitsATenantWhoseLineExpiresBeforeThePackIsPublished`.
