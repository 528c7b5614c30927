# Arrival times could expire before their lines

**Found by** an independent tester (a model), by reading: the collection seemed to ignore a `retention_stream` that is longer than `retention`. It did not, since
`Limits.Retention` is the longest period of any stream. The test of that suspicion showed another case.

**Cause.** The collection took the retention from the node's copy of the settings. A node that had missed a longer retention deleted the arrival of a stored line,
whose resend then got another identity.

**Fix.** It reads the retention from the bucket, like every expiry, and deletes nothing of a tenant for which that fails.

**Test.** `TestArrivalLastsForTheLongestRetentionInTheBucket`.

**Cost.** One read of the settings in 6 hours for each tenant with arrivals.
