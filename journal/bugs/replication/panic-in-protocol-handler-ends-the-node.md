# A panic in a protocol's RPC handler ends the node (intended)

**Found by** the maintainers. No input is known that causes such a panic.

**How it shows.** The process exits with a stack trace. The cluster treats that as a crash, and loses no line.

**Cause.** Only queries, pushes, [flushes, merges and probes](panic-in-flush-repeated.md) recovered from a panic.

**Fix.** Two steps of the replica protocol read what a tenant has sent, change no state, and run on several replicas for one request: the
listing for a query, and the check of an appended record. A panic in either now fails only that request, and leaves the replica's lock free.
So does a panic in the decoding of any CBOR message.

**Why the rest stays.** An append, an exchange, a fetch (which marks damaged records) and the ring's handlers change shared state in several
steps. After a panic between two of them, a replica could vote for a record that it cannot list, and so hide an acknowledged line.
A safe recovery must discard that state and load it again under a new generation, which is what a restart does. The transport cannot tell
which kind a handler is, so ending the process remains its default.

**One message and several nodes.** A tenant's bytes reach the state of all replicas only as a record. Its payload is opaque to them, apart from the recovered steps, which leaves its header.
A summary goes to two replicas. A test gives replicas headers and summaries with arbitrary and extreme fields, and found no panic in 8,000 seeds. That is evidence, not a proof: a
bug that every node reaches in a step that changes its state would end them all, and continuing could give wrong answers.

**Tests.** `TestPanicInAListingFailsOnlyItsRequest`, `TestPanicInTheCheckOfARecordFailsOnlyItsAppend`, `TestPanicInTheDecodingOfAMessageFailsOnlyItsRequest`,
`TestArbitraryRecordsAndSummariesCauseNoPanic` and `TestHandlerPanicEndsTheProcess`.
