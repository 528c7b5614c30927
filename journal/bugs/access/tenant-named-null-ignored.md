# The limits of a tenant named null were ignored

**Found by** an independent tester (a model), on clients and connectors.

**Symptom.** The section of a tenant named `null`, `Null` or `NULL` had no effect unless the name was quoted. `~` gave no error.

**Cause.** The YAML decoder skips a pair whose key is a null value, before any validation. `true`, `1e3` and `010` were read as written.

**Fix.** Every key of the file is text, so it has the same result with and without quotes.

**Test.** `TestUnquotedTenantIDEqualsQuotedOne`.

**Cost.** Such a section now applies, and a file with the key `~` is refused.
