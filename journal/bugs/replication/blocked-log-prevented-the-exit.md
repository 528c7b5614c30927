# A blocked log prevented the exit

**Found by** an independent tester (a model), on the fixes of clocks and settings.

**How it showed.** With a full pipe as standard error and unflushed records, neither a second SIGTERM nor the timeout ended a
node.

**Cause.** The [fix for a stalled disk](stalled-disk-hid-the-stop-warning.md) bounded the read of the disk, and removed the timer
that also covered the write of the warning.

**Fix.** The process ends 0.9 s after it begins the warning, at the latest.

**Tests.** `TestSecondSignalEndsANodeWithABlockedLog`.
