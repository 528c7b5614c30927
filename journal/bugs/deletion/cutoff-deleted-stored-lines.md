# A longer retention deleted stored lines before an expiry's cutoff

**Found by** an independent tester (a model), from a documented limit. A compaction expired lines of 10 days. The correction of the retention
then deleted unflushed lines of 20 days.

**Cause.** The deletion that hides late copies selected everything before the cutoff.

**Fix.** While expiries are held, the change publishes all acknowledged lines and ends each deletion before the oldest object with a selected
entry. If that check fails or takes 45 s, it adds no deletion. A refusal without `--confirm` was rejected: it leaves no way to save the lines,
and keeps the short retention in effect.

**Failed attempt.** Omitting the deletion whenever it selected a stored entry left it in only 1 of 7 simulated cases. The earlier cutoff keeps 6.

**Cost.** A longer retention after an expiry flushes the cluster. A late copy that is not older than every stored line returns, once.

**Regressions.** [In a repair](repair-deleted-spared-lines.md), [after a restart](flush-before-longer-retention-was-tried-once.md), and
[for an early copy](early-copy-of-expired-lines-returns.md).

**Tests.** `TestLongerRetentionReturnsStoredLinesBeforeTheCutoffOfAnExpiry`, `TestDeletionOfAnExpirySelectsNoStoredEntry`,
`TestRandomFaultsWithALongerRetention`.
