# A node under a CPU quota stayed ready

**Found by** an independent tester (a model), on recorded histories.

**How it showed.** A node ran for 15 ms of each 100 ms. Its median push took 4 s and a quarter failed, but its saturation was 0.53, and it stayed ready.

**Cause.** The scheduler counted at most 50 ms of each pause as busy time, so the node never had a reason to measure its speed. That measurement, of 8 ms,
could also fit between two pauses.

**Fix.** The whole pause counts toward the saturation. After a pause of 75 ms during urgent work, the measurement lasts a whole period of 100 ms, until it
shows a quarter of a core. The tester's script then found the node unready after 3 to 5 s, in three runs.

**Cost.** Those long measurements. On three cores beside 8 spinning processes, a saturated node stayed ready in two runs. Beside 12, where it gets just
under a fifth of a core, it became unready in two of three runs, and in three of three with only this fix reverted.

**Still open: a node with half of its CPU time.** No fix was built. A higher threshold than a fifth of a core is met by any saturated node of a shared
machine, and a long queue is caused by work, which a load balancer would move to the next node. A safe rule must compare the speeds of the nodes, which
their load reports lack. In a later run of `slow-cpu --rate 34000`, with the nodes about half busy, nothing was refused, and searches took at most 0.6 s.

**Test.** `TestThrottledProcessWithUrgentWorkIsSaturatedAndSlow`. `TestNodeAtHalfSpeedWithLongQueuesIsAnOutlier` is expected to fail.
