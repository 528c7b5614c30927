# A slow client made a tail fall behind without limit

**Found by** an independent tester (a model), on the live tail. The fixes for completeness had introduced it.

**Symptom.** A tenant pushed 4 MB/s, and a client read 1 MB/s. After two minutes the oldest unsent line was 102 s old, and the tail neither dropped nor closed.

**Cause.** A poll that waits for the client lets records be flushed unread, which starts a replay. A replay waits for the client and counts as
progress, so the next records were flushed unread too.

**Fix.** While it waits for its client, a tail compares the arrivals that it passes on with the elapsed time. Once the lag has grown by a minute, it closes
with code 1011. A tail that catches up is not closed, and neither is one that resumes.

**Test.** `TestConnectedTailClosesOnlyIfItsLagKeepsGrowing`.

**Cost.** Such a client is disconnected, where the last release dropped and reported lines. `ringlog tail` resumes, and then lags without losing a line.
