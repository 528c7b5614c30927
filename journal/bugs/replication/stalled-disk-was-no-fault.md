# A node with a stalled disk stayed ready

Found by an independent tester (a model), on recorded histories, with a frozen file system.

**Symptom.** The node stayed `active` and ready, so the ring never replaced it, and its peers kept leaving work to it.

**Cause.** Only a write that failed started a local fault. A write that hung did not.

**Fix.** A watchdog that performs no I/O starts a fault when writes of the WAL, or of the other files, are in progress and none
has finished in 10 checks, one second apart. It counts checks, so a pause of the process is no stall. The fault ends when the
disk works again.

**Test.** `TestStalledWriteIsAFaultUntilItEnds`.

**Cost.** A node whose disk finishes no write for 10 s also stops answering queries until it does.
