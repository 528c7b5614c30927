# A takeover repeats a sample that is up to an interval old (open)

**Found by** an independent tester (a model), on the fix of [repeated samples](edit-repeated-a-sample.md). `b4d8a7ee` does the same.

**How it shows.** With `interval: 1h` and a late line, a successor sent another value for a timestamp that was 28 minutes old. Prometheus refused it, and the rule showed an error.

**Cause.** A new runner performs the latest evaluation, whatever its age, and does not know which samples have arrived.

**Not attempted.** Omitting old samples would leave a gap if the predecessor failed before it delivered them. A fix needs the time of the last delivered samples in the copy.

**Tests.** `TestTakeoverRepeatsNoSampleBeyondTheCatchUpWindow` is expected to fail.
