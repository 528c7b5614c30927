# A start needs the bucket

**Found by** the developers, in the scenario `slow-bucket`. It is open.

**How it shows.** With 300 ms of latency, the first start of three nodes took 35 s, and the restart of one 18 s. That is about 115 and 60 requests in
sequence. In an outage a start waits.

**Cause.** A process may vote only with a new generation, which a conditional PUT of its registration gives it. The requests before that PUT check the
node ID, the store's conditional PUT (11 requests), the bucket's location, the settings and the ring. Most must precede a write of the next step.

**Fix.** None was built. Running the independent checks concurrently would save an estimated quarter of a restart, which still leaves over a minute at 2 s of
latency. A start without the bucket needs another source of generations.

A trace of one restart has these round trips before the services run:

| Step | Round trips | Order |
| --- | --- | --- |
| Check the node ID | 3 | Before any write |
| Verify conditional PUT, the shard marker and checksums | 13 | Before the next three steps, which can write or depend on the shard order |
| Load the identity, and compare the directory | 6 | |
| Read the settings | 5 | Needs the cluster ID |
| Compare the bucket with that of peers | 3 | Before the registration |
| Register | 14 | Each piece of evidence before the object that it bounds (I10) |
| Check for a move and the cluster version, record the settings, read the ring | 11 | After the registration (T5) |

A fix needs a barrier that holds back the writes of steps 3 to 5 until the verification has passed, and concurrent reads of the evidence. That would leave an estimated 35 of these 55.

**Test.** `TestNodeRestartsWithoutTheBucket` is expected to fail.
