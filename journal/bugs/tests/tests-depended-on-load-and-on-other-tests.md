# Tests depended on the machine's load and on other tests

**How it showed.** The tests of `internal/httpserver` ran while their process was paused for up to 250 ms after at most 30 ms
of running. `TestUnfinishedHeadsStayWithinTheirBudget` failed in 22 of 24 runs, and no other test failed.

**Cause.** The server counts polls before it evicts a head, so that a pause evicts nobody. The test had a deadline of 9 s, to
tell an eviction from the timeout for headers.

**Fix.** The test's server has no such timeout, and the test counts polls too. It passed 12 of 12 runs with the same pauses.

**Found by reading.** Two tests of the distributor had a timeout that decoding could consume before the first append, so it now
begins at that append. Eleven tests read the memory statistics of a process that other tests had used. Each now runs alone in a
child process, with the same limit. A count of allocations in one run became a mean of 100 runs.

**Unchanged.** `TestNodeRestartsWhileAnotherStaysDead` keeps its 30 s. That limit is the assertion of a fault test, and no
condition without a clock is as strict.
