# The longest retention made the cluster forget processed delete requests

**Found by** an independent tester (a model), on the operator's tools. With `retention=2562047h`, a processed request left the list at the next sweep, and a resend restored its lines.

**Cause.** The sum of the retention and the grace period of a day overflowed a `time.Duration`.

**Fix.** Both are subtracted from the current time, one after the other. No other code adds a duration to a retention or a cancel period.

**Test.** `TestProcessedRequestIsKeptWithTheLongestRetention`, which failed without the fix.
