# A start needs the bucket

**Found by** the developers, in the scenario `slow-bucket`. It is open.

**How it shows.** With 300 ms of latency, the first start of three nodes took 35 s, and the restart of one 18 s. That is about 115 and 60 requests in
sequence. In an outage a start waits.

**Cause.** A process may vote only with a new generation, which a conditional PUT of its registration gives it. The requests before that PUT check the
node ID, the store's conditional PUT (11 requests), the bucket's location, the settings and the ring. Most must precede a write of the next step.

**Fix.** None was built. Running the independent checks concurrently would save an estimated quarter of a restart, which still leaves over a minute at 2 s of
latency. A start without the bucket needs another source of generations.

**Test.** `TestNodeRestartsWithoutTheBucket` is expected to fail.
