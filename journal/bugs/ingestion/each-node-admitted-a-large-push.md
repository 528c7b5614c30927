# Each node admitted a large push of a tenant far over its limit

**Found by** an independent tester (a model), on the core.

**How it showed.** On 15 nodes, pushes of 5 MB that went to each node in turn were accepted at 88 times the baseline. The deficit then refused
even one line for over a minute.

**Cause.** A node admits a push of any size while its own copy of the tenant's allowance has tokens. A new or idle copy is full, and learned
the real balance only after it had admitted the push.

**Fix.** Before a push that may exceed the largest lease, a node whose copy is over a second old asks the tenant's coordinator. Without
a reply in 250 ms, its own copy decides, so a silent coordinator refuses nothing.

**Test.** `TestNodeAsksTheCoordinatorBeforeItAdmitsALargePush` in `internal/write/distributor`.

**Cost.** One round trip for such a push, or 250 ms while a coordinator is silent and not yet suspected.
