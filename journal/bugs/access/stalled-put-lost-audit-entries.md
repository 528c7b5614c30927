# A stop after one stalled PUT lost audit entries

**Found by** an independent tester (a model), on deletions. One PUT of the audit log got no response. The next delete requests took 1 s each,
SIGTERM ended the node with status 0, and the audit log lacked all of them.

**Cause.** A save that [outlasts its request](timeout-failed-later-audit-saves.md) held `saveLock` for 10 more seconds, but the last save of a stop waits for only 3 s.

**Fix.** After 1.5 s of the last save, the saves for which no caller waits are canceled. The last save then repeats their PUT.

**Cost.** A PUT that is only slow, and is unfinished after those 1.5 s, is canceled too.

**Open.** In a running node, the stalled PUT still delays later saves for up to 11 s. Requests respond after a second, and a crash in that time leaves
their entries only in the node's log. Lead: let a waiting save cancel a PUT that has taken much longer than the recent ones. A short fixed timeout
would bring back the earlier bug on a slow bucket.

**Tests.** `TestStopSavesTheEntriesBehindAStalledPut`. `TestStalledPutDoesNotDelayLaterSaves` is expected to fail.
