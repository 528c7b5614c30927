# A running query returned the lines of the tenant's next owner

**Found by** a developer (a model), by reading, and then shown on real processes.

**How it showed.** A query with a future `end` waited for the bucket across `tenant delete` and `resume`. Its object was deleted, so it
listed its sources again, and answered 200 with the next owner's lines.

**Cause.** A query was authorized before its first read, and a new plan can follow at any time.

**Fix.** It is authorized again after its last read. That includes a 400, whose message can quote labels.

**Cost.** One more call to a peer for a query that takes over 20 ms. It gets 503 if its node has lost both its peers and the bucket meanwhile.

**Test.** `TestPausedWritersDoNotReachTheNextOwner`, case `query-01`. Its other 55 cases found nothing.

**Other reads.** An independent tester (a model), on deletions, then got the next owner's rules from a delayed `GET /loki/api/v1/rules`.
The check was in the query coordinator, which reads of rules, alerts, usage, limits and delete requests do not use, and which skipped it
after its timeout. It now precedes the first byte of each read's response, and a 400 or 404. Those reads have the same cost.
Test: `TestReadThatOutlastsItsAuthorizationSendsNothing`.
