# The clock of one isolated machine expired every line

**Found by** an independent tester (a model), on the fixes of clocks and settings.

**How it showed.** The store ran on the machine of a node. That machine was cut off, with its clock 40 days ahead, and the node
deleted 900 of 900 lines.

**Cause.** The node's clock and the store's agreed. The peers' readings were from before the step, and after a restart there would
be none.

**Fix.** The [omitted readings](../clocks/forward-step-discarded-the-right-time.md) bound an expiry. A node with peers expires nothing until
it has a reading of one.

**Tests.** `TestReadingsFromBeforeAForwardStepKeepLines`, `TestExpiryNeedsTheReadingOfAPeer`.

**Cost.** A node that starts while all others are down applies no retention and collects no garbage.

**Follow-up.** An independent tester (a model), on this fix, found that the reading of a single peer permitted the expiry even if it
contradicted the time. The latest peer now bounds it. `TestExpiryUsesNoTimeAfterThatOfEveryPeer`.
