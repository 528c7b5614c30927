# A flipped bit in the settings deleted lines

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** `"90d"` became `"10d"`, `verify` passed, and compaction deleted the older lines.

**Cause.** The root and the pages were plain JSON.

**Fix.** Each ends with a checksum of its own bytes, so that a repair can check a page without a root. A checksum is verified
whenever it is present, since one flipped bit turns format 3 into 2. A corrupt object now counts as damage, which
`repair-settings` repairs; before, it refused to read one.

**Tests.** `TestEveryFlippedBitOfTheSettingsIsDetected`, `TestRepairReplacesACorruptObject`, `TestStartMigratesEarlierFormats`.

**Cost.** Format 3 of the settings. The first start rewrites them, after which 7bdbd10 cannot read them.
