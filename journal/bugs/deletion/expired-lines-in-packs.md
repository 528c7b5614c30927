# Expired lines stayed in packs

**Found by** a review of the journal; an independent tester (a model) reproduced it. The hidden text stayed for up to 13 more hours.

**Cause.** Only a compaction removes expired entries, and it sees no pack.

**Fix.** A packing commits a tenant instead of packing it if one of its lines could expire within `--pack-interval`, by its shortest retention.

Each maintenance pass applies that test again to the stored packs, and publishes all packs if a shortened retention fails it.

**Cost.** Three PUTs in each packing for a tenant that pushes such lines. One node lists the level-0 objects once more in each pass, and reads the footer of each new pack.

**Tests.** `TestPackingCommitsATenantWhoseLineExpiresBeforeThePackIsPublished`, `TestShorterRetentionRemovesPackedLines`.
