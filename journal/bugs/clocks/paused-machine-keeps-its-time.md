# A machine that was paused during a bucket outage kept its old time

**Found by** an independent tester (a model), on the fixes of clocks and settings.

**How it showed.** Both clocks of a node stood still for 20 s while the bucket was down. It stayed ready, and answered `since=15s`
with 200 and no lines.

**Cause.** The monotonic clock carries the store's last reading, which thus repeats the node's own time and outvotes two peers.

**Fix.** When the second latest peer's clock steps forward, the time is trusted only if a reading from after the step agrees with it.
Following the peers was rejected: to the node, the pause looks like a wrong step of both peers, in which case that gives the wrong
answer. 503 is right in both cases. The vote is unchanged, and so are the times by which lines are accepted and expired.

**Tests.** `TestTimeIsNotTrustedAfterAPauseInABucketOutage`, `TestPauseBetweenTheRepliesOfTwoPeersIsNoticed` and
`TestStepOfPeersLeavesATimeTrustedThatAnotherClockConfirms`.

**Cost.** With fewer than three peers, such a node is unready until the bucket returns or its clock is set and a peer confirms it. So is a
node whose peers, if it has two or more, all step forward during an outage. A pause that stops every clock stays unnoticed until a peer answers the next vote, normally within 2 s.

**Still open.** `TestTimeIsNotTrustedAfterAPauseThatFewPeersShow` has two expected failures. In both, the node gets the same readings as
after a wrong step of its later peers.

- Only one peer answers. A 503 for that case was tried and [undone](one-clock-step-made-a-healthy-node-unready.md).
- A peer was paused too, and confirms the old time. An independent tester (a model) showed it with two of four nodes. Requiring that the
  fresh readings win the vote was considered and not tried: it would make healthy nodes unready when half of their peers step, and three paused nodes of five would still win.
