# A resend with a key and no timestamp was stored again

**Found by** the developers (models), and reproduced by an independent tester (a model): three attempts gave three lines with OTLP, NDJSON, bulk and HEC.

**Cause.** Each attempt gave the entries its own arrival time, which is part of their identity.

**Fix.** Before it stores any entry, a node creates an object with its arrival time under the push's content hash, by a conditional PUT. Every attempt uses the stored time, and
validates it like any timestamp. The objects last for the tenant's retention. They need cluster version 2.

| Rejected | Reason |
| --- | --- |
| A cache on the node | It misses a resend through another node, or after a restart |
| Searching for the first attempt | That may be in progress, or on one replica only |
| Refusing the push | Agents discard a batch after 400 |

**Cost.** Only for pushes with a key and an entry without a timestamp: a PUT, a second decoding, and 503 while the bucket is unreachable. A review found [two more costs](keyed-pushes-delayed-other-tenants.md).
A client that sends one constant key now has its equal pushes without timestamps stored once, as those with timestamps are. Backups and moves [first omitted the objects](../backup/restore-forgot-first-arrivals.md).

**Why the bucket is needed.** Take a push P that arrives during an outage. In one history it is new. In the other it was acknowledged and flushed days ago, and the bucket has its only record.
A 204 makes its line searchable at the current time, which the second history forbids (I1), and a 503 is this bug. So the nodes must tell the histories apart without the bucket, for any of the
pushes of a retention. That takes at least a bit for each push, even with a filter that refuses half of the new ones. No fix exists in which a node's state is bounded whatever the retention.
One without that bound would load all arrivals before a node is ready, and have the replicas agree on each new one. It was not attempted.

**Tests.** `TestI1KeyedPushWithoutTimestampsIsStoredOnce`, `TestI1ConcurrentAttemptsGetOneArrival`, `TestFirstArrivalIsTheTimeOfEntriesWithoutOne`.
`TestKeyedPushWithoutTimestampsIsAcceptedWithoutTheBucket` is expected to fail.
