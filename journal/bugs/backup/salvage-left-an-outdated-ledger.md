# A salvage left a ledger older than its marker

**Found by** an independent tester (a model), reviewing the fixes of the storage.

**How it showed.** `verify` failed on the new cluster after a publication during the copy.

**Cause.** The salvage reset only the ledgers of partitions with stored level-0 objects.

**Fix.** It first repairs each damaged ledger from its marker.

**Cost.** A read of each ledger and its marker.

**Tests.** `TestOutdatedLedgerOfACopyWithoutLevel0ObjectsIsRepaired`.
