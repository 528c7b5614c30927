# A takeover repeated a sample that was up to an interval old (partly fixed)

**Found by** an independent tester (a model), on the fix of [repeated samples](edit-repeated-a-sample.md). `b4d8a7ee` does the same.

**How it showed.** With `interval: 1h` and a late line, a successor sent another value for a timestamp that was 28 minutes old. Prometheus refused it, and the rule showed an error.

**Cause.** A new runner performs the latest evaluation, whatever its age, and did not know which samples had arrived.

**Fix.** Each answer to a poll for copies has a hash of the rule and the timestamp of each latest evaluation whose samples all receivers have accepted.
The successor only runs the query of such a rule. Without that hash it sends the samples as before, so an old copy causes no gap.
The hashes are outside the copy's digest: a new copy in each interval would move the start of the catch-up past samples that are still queued.

**Cost.** 9 bytes for each recording rule in each poll, from cluster version 2. The fixture of that unreleased message has the new field.

**Unchanged.** Samples are still repeated if no node has such a copy, as after a restart of all candidates, and in the catch-up of the last 30 s.

**Open.** A second independent tester (a model) paused the evaluator, or cut it off, for 70 s. On its return it sent other values for samples of up to 66 s ago,
which its successor had delivered. A runner that has survived fetches no copy before it evaluates or sends samples. No fix was attempted: it needs a fetch before
the recording rules and another check of each queued request, and no time was left to review that.

**Tests.** `TestTakeoverRepeatsNoSampleBeyondTheCatchUpWindow` failed without the fix. `TestResumedEvaluatorRepeatsNoSampleBeyondTheCatchUpWindow` is expected to fail.
