# Mixed heavy load exceeds the memory limit (open)

**Found by** the maintainers, as a cost of [the overflow pool](../../decisions/overflow-pool.md). A developer (a model) then showed it on processes.

**How it shows.** Three nodes of 256 MiB share three cores. Each of six tenants sends slow uploads of 30 MB and 4 MB, pushes of 100,000 streams,
searches for 15,000 lines that it reads slowly, and aggregations with a series for each line, all to one node. In two runs of under a minute,
that node reached 280 and 275 MiB. In one, its peers reached 267 and 296 MiB.

**Cause.** The overflow pool held up to 124 MiB beside the reservations. But a bound on their sum would not have sufficed: at the two
largest heap profiles, of 199 and 211 MiB, the node had granted about 120 and 190 MiB a moment later, and a peer held under 15 MiB of overflow in the samples of the other run.
Joining the segments of a body holds it twice, and the buffer pool keeps those segments and two large buffers. Neither is reserved. The excess of the peers was not traced.

**What a fix needs.** A body in one buffer or a decoder of segments, a buffer pool that counts toward the budget, and one limit for reservations and
overflows. Waiting for that limit deadlocks, so it must preempt or refuse holders. Refusing only new overflows would pass the test, but not bound the memory, since
reservations can grow afterwards. No change was made.

**Test.** `TestReservationsAndOverflowsTogetherStayWithinTheLimit` is expected to fail.
