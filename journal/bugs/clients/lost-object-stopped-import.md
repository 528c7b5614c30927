# A lost object stopped an import with `--no-verify`

**Found by** an independent tester (a model), in the review of [another fix](import-identities-depended-on-the-filter.md). The import pushed none of 100 lines in the range of a lost object.

**Cause.** The query for the tenant's lines got 500, which counted as transient. Only a permanent failure lets `--no-verify` continue.

**Fix.** A 500 that outlasts the retries counts as permanent. Without `--no-verify`, the error names that flag.

**Cost.** Each batch in that range first waits for its retries, 60 s by default, until the object is abandoned.

**Test.** `TestImportPushesNothingAfterAFailedQueryForStoredLines`.
