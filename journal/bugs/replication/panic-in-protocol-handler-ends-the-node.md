# A panic in a protocol's RPC handler ends the node (partly open)

**Found by** the maintainers. No input is known that causes such a panic.

**How it shows.** The process exits with a stack trace. The cluster treats that as a crash, and loses no line.

**Cause.** Only queries, pushes, [flushes, merges and probes](panic-in-flush-repeated.md) recovered from a panic.

**Partial fix.** Two steps of the replica protocol read what a tenant has sent, change no state, and run on several replicas for one request: the
listing for a query, and the check of an appended record. A panic in either now fails only that request, and leaves the replica's lock free.

**Why the rest stays.** An append, an exchange, a fetch (which marks damaged records) and the ring's handlers change shared state in several
steps. After a panic between two of them, a replica could vote for a record that it cannot list, and so hide an acknowledged line.
A safe recovery must discard that state and load it again under a new generation, which is what a restart does. The transport cannot tell
which kind a handler is, so ending the process remains its default.

**Tests.** `TestPanicInAListingFailsOnlyItsRequest`, `TestPanicInTheCheckOfARecordFailsOnlyItsAppend`.
`TestNodeSurvivesAPanicInAProtocolHandler` is expected to fail.
