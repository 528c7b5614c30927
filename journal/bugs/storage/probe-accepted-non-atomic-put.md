# The probe at the start accepted a conditional PUT that is not atomic

**Found by** an independent tester (a model), with a proxy that checks the condition by a read and writes 20 ms later.

**How it showed.** All nodes became ready. On such a store, two commits to one manifest can both succeed, and one is lost.

**Cause.** The probe sent its PUTs one after another.

**Fix.** It also sends three concurrent PUTs with one `If-Match` header, and the node exits if more than one succeeds.

**What remains, and why it has no fix.** A store whose race is shorter than the network's jitter may pass. A client cannot choose when
its requests arrive, and if none overlap, such a store answers exactly as an atomic one. More PUTs would lower the chance and slow
each start, but no number removes it. `docs/operations.md` states the requirement.

**Test.** `TestVerifyDetectsConditionsThatAreNotAtomic` in `internal/bucket`. `TestVerifyDetectsARaceThatIsShorterThanTheJitter` is
expected to fail.

**Cost.** One GET and three PUTs for each endpoint at each start. SeaweedFS 4.18 makes the losers wait for seconds, so the step ends
after 500 ms. It passed all of 232 probes, with a median of 0.7 s instead of 0.2 s on a busy machine.
