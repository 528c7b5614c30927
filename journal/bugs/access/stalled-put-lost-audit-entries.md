# A stop after one stalled PUT lost audit entries

**Found by** an independent tester (a model), on deletions. One PUT of the audit log got no response. The next delete requests took 1 s each,
SIGTERM ended the node with status 0, and the audit log lacked all of them.

**Cause.** A save that [outlasts its request](timeout-failed-later-audit-saves.md) held `saveLock` for 10 more seconds, but the last save of a stop waits for only 3 s.

**Fix.** After 1.5 s of the last save, the saves for which no caller waits are canceled. The last save then repeats their PUT.

**Cost.** A PUT that is only slow, and is unfinished after those 1.5 s, is canceled too.

**In a running node,** the stalled PUT also delayed later saves for up to 11 s. A save now starts a second attempt after 0.5 s, and further ones after doubling delays.
The first attempt that succeeds decides. None is canceled before, which would bring back the earlier bug on a slow bucket. The PUTs are conditional, so no entry is stored twice.
On a bucket that takes over 0.5 s for a PUT, each save costs further requests.

**Tests.** `TestStopSavesTheEntriesBehindAStalledPut`, `TestStalledPutDoesNotDelayLaterSaves`. The first now stalls all PUTs for 5 s, since a second attempt passes one stalled PUT.
