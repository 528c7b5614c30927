# The proxies of a test cluster took the next cluster's ports

**Found by** a developer (a model), by reading, after node 0 of `TestTail` had failed once with "address already in use" despite
[the fix of the probe](port-probe-leaked-a-listener.md) (KB94). With 32 tests at once, the test that started beside the slow link's failed so in one of two runs.

**Cause.** A cluster with links listened on one further port for each node, after its own. `FindFreeBasePort` did not reserve those, and gave them to the next
test. If that test probed them before the proxies listened, its first node could not bind. If its nodes listened first, the proxies failed.

**Fix.** The proxies listen on ephemeral ports. They live as long as the cluster, so the ports need no reservation.

**Test.** `TestLinksDoNotUseThePortsAfterTheCluster`, which failed without the fix.

A later CI run failed on SeaweedFS with an unknown test, since the verbose output of all tests was cut. That step now prints only the failed tests.
