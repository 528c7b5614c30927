# `admin compact` left expired lines and copies in joined objects

**Found by** two independent testers (models), on the storage path and from public bug reports. An earlier check of the
promises had seen 1.001 copies for each entry once.

**Symptom.** After the retention of a large tenant was shortened, `admin compact` succeeded, but 9,800 entries stayed stored
instead of about 2,000. Answers were exact.

**Cause.** A forced compaction skipped joined objects, which cannot be merged.

**Fix.** It splits a joined object that has expired entries or later copies, and merges the blocks.

**Test.** `TestForcedCompactionRemovesExpiredEntriesAndFindsCopiesInJoinedObjects`.

**Cost.** Such an object, of up to 64 MiB, is encoded again.
