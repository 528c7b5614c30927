# Tests of queries counted hedged bucket reads

**Found by** a developer (a model), who ran the tests with random delays at each lock.

**How it showed.** `TestHistogramReadsSummariesAndProbesOnlyLateEntries` counted 21 bucket requests instead of 20.

**Cause.** A worker repeats a bucket read that has taken 50 ms, and the statistics include that hedge. On a busy machine, even a
read from memory can take that long.

**Fix.** The delay is a field of the worker's configuration. Tests that count requests or bytes set it to an hour, and nodes keep
the default.

**Tests.** That test, with unchanged assertions.
