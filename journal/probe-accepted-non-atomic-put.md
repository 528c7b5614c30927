# The probe at the start accepted a conditional PUT that is not atomic

**Found by** an independent tester (a model), with a proxy that checks the condition by a read and writes 20 ms later.

**How it showed.** All nodes became ready. On such a store, two commits to one manifest can both succeed, and one is lost.

**Cause.** The probe sent its PUTs one after another.

**Fix.** It also sends three concurrent PUTs with one `If-Match` header, and the node exits if more than one succeeds. No finite
test proves atomicity, so a store with a brief race may still pass; `docs/operations.md` states the requirement.

**Test.** `TestVerifyDetectsConditionsThatAreNotAtomic` in `internal/bucket`.

**Cost.** One GET and three PUTs for each endpoint at each start. SeaweedFS 4.18 makes the losers wait for seconds, so the step ends
after 500 ms. It passed all of 232 probes, with a median of 0.7 s instead of 0.2 s on a busy machine.
