# A filtered import after an expiry repeats lines of a large tie (open)

**Found by** a developer (a model), by reading [an earlier fix](import-identities-depended-on-the-filter.md).

**How it shows.** A time range expires, and the retention is lengthened. 120 lines of 10 KB with one coarse timestamp in that range are imported, and then an export of their second half.
The tenant has 143 lines, and the verification reports the 23. Without the expiry, it has 120.

**Cause.** The filter moves lines into another part, which has another origin. The import recognizes a stored line by the origins of its source's parts. The exemption from the expiry
has mixed the deletion's `arrival_end` into that origin, and the client does not know that value.

**What a fix needs.** A query would have to return the origin before the exemption too. The import cannot accept any origin, since equal lines of a coarse clock from another source are other events.

**Test.** `TestFilteredImportOfALargeTieAfterAnExpiryStoresNoLineAgain` is expected to fail.
