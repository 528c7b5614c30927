# A tail ran its parsers outside the scheduler

An independent tester (a model), on overload, opened 10 tails with a costly `regexp` stage, pushed one line of 1 MB, and closed them. A node with one core stayed
busy for the 70 s that were observed, and another tenant's push took 0.56 s instead of 5 ms.

**Cause.** The tail ran the pipeline on the entries that it sends without a CPU slot, and without a checkpoint at which it could stop.

**Fix.** It runs in a slot of the tenant, with checkpoints, and releases the slot while it waits for the client. An error of the pipeline closes the tail.

**Test.** `TestPipelineStopsWhenTheClientHasLeft`.

**Cost.** On a busy node, a tail waits for the CPU as a search does.
