# A takeover of rules needed the bucket

**Found by** the developers (models), as a documented limit with an expected failure.

**How it showed.** If the evaluator failed in an outage of the bucket, its alerts expired in Alertmanager. An alert that began and ended within a takeover was
sent only as resolved.

**Cause.** Only the bucket had the rules and the alerts, and only a stored resolution was replayed.

**Fix.** The other candidates poll the evaluator for a copy of both. A takeover starts from it if the bucket fails, and replays an alert unless the copy shows
that it was sent. A node that returns fetches the copy of its successor before it sends or stores, and the successor keeps the tenant for 9 s so that it can.

A new seeded test compares three rulers with the ideal evaluator under crashes, pauses and partitions within outages. It and the other tests found these mistakes:

| Mistake | Fix |
| --- | --- |
| At the end of an outage, the stored alerts were older than the successor's, but counted as current | A copy that is later also wins over the bucket. A node whose queries all fail sends only after 15 s with the bucket |
| An evaluator that restarted before any takeover lost its unsaved alerts | At its start it fetches the copies that the others hold |
| A paused node replayed a resolved alert, since the bucket had failed before its pause | It reads the bucket again first |
| With a hung bucket, failing queries and an interval of 5 s, nothing was sent: each confirmation outlasted the next due time | A state waits for a successor's save only once while the bucket is unreachable |

**Cost.** From cluster version 2 on, one RPC in 3 s between two candidates, or one in 1 s without the bucket. A tenant's whole copy is transferred after each change or send. The copies take up to
1/32 of the memory budget; a tenant whose copy does not fit still needs the bucket. A change in the last 3 s before a failure may be missing from the copy.

**A paused node's old state has no fix.** A node checks that it is current, and then writes to a socket. A pause can fall between any check and that write, and the
request then has the same bytes as one without a pause. Only the receiver could refuse it, and Alertmanager's API has no version or condition on an alert. An earlier `endsAt` would
bound the effect, but it is also the time that a takeover has. The successor repeats each resolution every minute.

**Tests.** `TestTakeoverDuringAnOutageOfTheBucketKeepsTheAlertsFiring`, `TestChangesDuringAnOutageSurviveATakeoverAndItsEnd`,
`TestAlertThatFiresOnlyDuringATakeoverInAnOutageIsSentOnceAsFiring`, `TestTakeoverDuringAnOutageRunsNoDeletedGroup` and `TestThreeRulersAgreeWithAnIdealEvaluatorInOutagesOfTheBucket`.
