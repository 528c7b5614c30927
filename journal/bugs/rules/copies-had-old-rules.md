# In an outage of the bucket, a change of the evaluator brought back old rules

**Found by** an independent tester (a model), in a review of the copies of rules.

**How it showed.** A paused evaluator that resumed in an outage took its tenant back, and ran a deleted group instead of a new one until the outage ended.
An edit while the evaluator hung was undone in the same way by a takeover in an outage.

**Cause.** A copy had no version of the rules, so a node used its rules only at a start. A candidate that held a copy ignored announcements.

**Fix.** A copy has the version. An evaluator that fetches a later one applies its rules if it cannot read them, and sends nothing before that. A candidate
with a copy reads the rules before it answers an announcement.

**Cost.** Up to two more reads of the rules for each edit, whose response waits for them for up to 2 s.

**Tests.** `TestNodeThatReturnsInAnOutageRunsTheRulesOfItsSuccessor` and `TestEditWhileTheEvaluatorHangsSurvivesATakeoverInAnOutage`.
