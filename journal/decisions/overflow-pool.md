# One overflow pool

Five callers had their own quota for memory outside the budget: lists of objects, oversized task results, wide tail entries, started uploads and
large decodes. The quotas of lists and uploads had the same shape, a capacity and an allowance for the other tenants, and the rest were that
shape with one holder. `memory.AcquireOverflow` now serves all five.

| Option | Why not |
| --- | --- |
| One byte limit for all uses, as the design review proposed | A holder of lists waits for a task, and an upload for a decode, so one limit deadlocks. Long queries could also fail pushes. Not built. |
| Take the overflow from the shared pool of the budget | Rounds would wait for slow clients. Not built. |
| `fairqueue`'s order, by least total | Overlapping small lists starve a large one. Tenants take turns instead. |

So each use keeps a capacity, and **the nominal sum still exceeds `--memory-limit`** if all peak at once. Uploads gain a second allowance of 2.5%.

No size makes room for any number of tenants, so the two isolation bugs needed preemption. A list that has waited for a second restarts a query of a
tenant with 1.5 times as much; equal tenants still take turns. A tail whose client stalls on a wide entry is disconnected, like a stalled reader of a result.
A query is [preempted and overtaken only once](../bugs/queries/largest-query-restarted-until-its-timeout.md).

Lists of records take the class or the pool, whichever is free first, which gives them four times the room. A list beyond the capacity still runs alone.

`net/http` has one window size for all HTTP/2 streams. In ae82d364 it grew eightfold, and a request counted up to eight times until its body was read. That kept the
bound on buffered bytes, but lowered one tenant's concurrent unread uploads on a node of 256 MiB from 1,536 to 192, and the weight of refused requests closed
connections. It was reverted: every client near the node paid for the distant ones. A window that grows only while a handler reads would keep both,
and `net/http` has none.

A reply with a very long line is reserved when it arrives. That does not remove its copies, so a push [may not store one](../bugs/memory/long-lines-exceed-memory.md).
