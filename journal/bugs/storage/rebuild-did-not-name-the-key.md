# `rebuild manifests/Default` did not name the key that it needs

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** The error was "neither manifests/TENANT nor ledgers/PARTITION".

**Cause.** The key of a tenant with capitals or punctuation is encoded in base32.

**Fix.** The error names the key of that tenant's manifest. The command does not accept both forms, since `b32.` may also start a tenant ID.

**Test.** `TestRebuildNamesTheKeyOfATenantWithCapitals` in `internal/storage/compactor`.
