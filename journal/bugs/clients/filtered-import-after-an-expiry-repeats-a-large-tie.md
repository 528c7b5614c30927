# A filtered import after an expiry repeated lines of a large tie

**Found by** a developer (a model), by reading [an earlier fix](import-identities-depended-on-the-filter.md).

**How it showed.** A time range expires, and the retention is lengthened. 120 lines of 10 KB with one coarse timestamp in that range are imported, and then an export of their second half.
The tenant had 143 lines, and the verification reported the 23. Without the expiry, it had 120.

**Cause.** The filter moves lines into another part, which has another origin. The import recognizes a stored line by the origins of its source's parts. The exemption from the expiry
has mixed the deletion's `arrival_end` into that origin, and the client did not know that value.

**Fix.** A query with `identities=true` also returns the origin before the exemption, and the import compares that. It still accepts no other origin, since equal lines of a coarse clock
from another source are other events.

**Cost.** One more parsed label for such entries. No stored byte changes.

**Test.** `TestFilteredImportOfALargeTieAfterAnExpiryStoresNoLineAgain`.
