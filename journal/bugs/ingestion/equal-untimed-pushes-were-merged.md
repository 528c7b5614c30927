# Equal pushes without a timestamp were stored once if two nodes received them in one microsecond

**Found by** an independent tester (a model), on clients. Of 59,584 equal NDJSON pushes that three nodes acknowledged, 59,448 were stored. With one node, all were.

**Cause.** Such an entry gets the arrival as its timestamp, which is unique only within a process. Its origin was a content hash, so both identities were equal.

**Fix.** The node that receives a push without a key draws a nonce of 63 random bits, which is the origin of the entries without a timestamp. A forwarded push carries it, so
hedged attempts agree. Entries with a timestamp, and pushes with a key, keep their identities.

| Rejected | Reason |
| --- | --- |
| The ID of the node | An arrival also repeats on one node, after its clock has stepped back |
| A node number in the nanosecond digits | It changes visible timestamps, and needs an allocation of numbers |

**Cost.** 10 bytes in the header of a forwarded push. The nonce needs cluster version 2, since a node of the previous release would give its copy of a hedged push another origin.
Until then the loss remains.

**Tests.** `TestEqualPushesWithoutTimestampOrKeyHaveDistinctOrigins` failed without the fix, and `TestI1HedgedPushWithoutTimestampOrKeyIsStoredOnce` fails if the receiver ignores the nonce.
The tester's script then found all of 78,624 pushes.
