# A pause of the last replica stopped queries

**Found by** an independent tester (a model), on recorded histories.

**How it showed.** Two of three nodes were killed 8 s apart, and queries worked on the third. After a pause of 2 s it answered 503 until a peer returned.

**Cause.** For 3 s after a pause, a replica counts no peer as missing, so that it starts no pair by mistake. It took that for the return of both
peers, and withdrew. No peer was left to grant again.

**Fix.** It withdraws only if each peer has sent a summary within 3 s that shows it ready and connected.

**Why it is safe.** No timeout ends a grant (T21). The grantor requires the replica until it sees the withdrawal, so a later withdrawal only keeps
a state that is still true. A replica that was paused cannot be told from one that was cut off, which the protocol already covers.

**Tests.** `TestSurvivorAnswersQueriesAfterAPause` and `TestRandomFaultsAroundASurvivor`.

**Cost.** None.
