# A tail that opened during a push never sent it

**Found by** an independent tester (a model), on leads.

**How it showed.** A node's links stalled for 0.2 s while a large tenant's tail opened. The push got 204, and the tail neither sent nor reported its line.

**Cause.** Every record of the first listing counted as read. The search for the first entries could ask the two replicas that lacked one of them.

**Fix.** A record of the first listing that is not replicated is withheld, as in later listings. It is read without the tolerance for clocks: a listing can show one holder of an acknowledged record, and
the tolerance would send its lines beyond `start` and `limit`.

**Test.** `TestFollowerSendsARecordThatHadOneHolderAtItsOpening`.
