# A stop on a stalled disk neither ended nor warned

**Found by** an independent tester (a model), on the fixes for stops.

**How it showed.** 40 s after SIGTERM the process still ran, and had not logged `acknowledged lines may be lost`. 7bdbd10 hung
too, but logged the line.

**Cause.** The fix for exits without a warning had moved it to the end of `node.Run`, behind the wait for the disk.

**Fix.** A stop that has not ended after 29 s warns and terminates the process. A disk that does not answer within 0.5 s counts as
holding records.

**Tests.** `TestNodeOnAStalledDiskWarnsAndExitsAfterSIGTERM`.
