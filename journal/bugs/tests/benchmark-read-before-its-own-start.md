# A generator of the benchmark read a range that ended before its start

**Found by** a developer (a model), who repeated all tests on a busy machine.

**How it showed.** `TestRunsAgainstCluster` failed in one of about ten runs: a read of `ringlog-bench` got a 400, since its end was
before its start. One of the two generators had started 0.3 s after the other.

**Cause.** A read covers a random acknowledged push, and starts no earlier than the generator's own load. Generator 0 also knows
the pushes of the others, which can precede that.

**Fix.** A generator sends no read for a push from before its own start. The fault was in the benchmark, not in the nodes.

**Tests.** `TestReadsStayWithinTheRunOfAGeneratorThatStartedLate`, which fails without the fix.
