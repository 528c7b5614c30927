# Healthy nodes reported a one-way block when most of a large ring was absent

**Found by** an independent tester (a model), on the fixes for the ring.

**How it showed.** 33 of 36 nodes were killed, or only three were started again. The others became unready and answered no poll,
so the controller could not replace the absent ones.

**Cause.** A check asked six random nodes, and took "polled, but no answer" for an outbound block. All six were dead.

**Fix.** A poll names its sender, and each check asks that node too. Only a poll between two unanswered checks counts as evidence.
A node with a local fault, which refuses probes on purpose, makes no check.

**Tests.** `TestConnectivityCheckAsksThePollerAndOtherZones`, `TestOutboundBlockNeedsOnePollBetweenTwoUnansweredChecks` and
`TestNodeKnowsWhichControllerHasPolledIt`.

**Cost.** The poll request has a new field. An outbound block takes one more check, 2 s, to detect.
