# Without a quorum, a push that had waited for memory got its 503 late

**Found by** an independent tester (a model), on clients and connectors.

**Symptom.** With two of three nodes paused and many agents, some pushes took 12 s, against the documented 7.5 s.

**Cause.** The 7.5 s began when the body was complete, after waits for memory of up to 7 s.

**Fix.** When those waits and the processing add up to 7.5 s, the push gets 503 if no partition of its shard is reachable.

**Test.** `TestWaitForMemoryShortensOnlyAPushWithoutAQuorum`.

**Cost.** Such a push has less time for a quorum to return. A push with a reachable quorum keeps 7.5 s after its upload, and so can still
take longer in all: under overload, a shorter deadline would abort pushes that are about to succeed.
