# The duration of a query timeout counted toward `for`

**Found by** an independent tester (a model), on the fixes of the ruler.

**How it showed.** After two timeouts, an alert with `for: 20s` fired 4 s after its condition became true.

**Cause.** The allowance for a group that is slower than its interval also applied after a failed query.

**Fix.** A rule gets it only if its previous query has succeeded.

**Cost.** None.

**Tests.** `TestDurationOfFailedQueriesDoesNotCountTowardFor`.
