# A panic in a protocol's RPC handler ends the node (open)

**Found by** the maintainers. No input is known that causes such a panic.

**How it shows.** The process exits with a stack trace. The cluster treats that as a crash, and loses no line.

**Cause.** Only queries, pushes, [flushes, merges and probes](panic-in-flush-repeated.md) recover from a panic. A handler of the
ring or replica protocol may have left its state half changed, and a replica in such a state must not vote.

**Why it stays.** A safe recovery must discard that state and load it again under a new generation, which is what a restart does.

**Tests.** `TestNodeSurvivesAPanicInAProtocolHandler` is expected to fail.
