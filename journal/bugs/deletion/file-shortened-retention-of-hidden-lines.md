# A file shortened the retention of a tenant whose lines were hidden

**Found by** an independent tester (a model), on retention. While a cancelable request hid all lines, a new section with `retention: 7d`
applied without `--confirm`. The older lines were gone after the cancellation.

**Cause.** A tenant counted as new if a search found nothing. The guard knew only an override of `retention`.

**Fix.** The recorder shares its guard with `tenant set`: delete requests and stream retentions count too. If one of these settings changes
during the search, the search is repeated.

**Test.** `TestFileDoesNotShortenTheRetentionOfHiddenLines`.
