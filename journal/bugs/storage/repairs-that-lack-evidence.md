# Two recoveries and a rebuild that still wait (open)

**Found by** the maintainers. The three were examined again, and no change was attempted. Their tests in `test/simulation/blocked_recovery_test.go`
are expected to fail.

| Known issue | What a fix needs |
| --- | --- |
| A missing level-0 object stops a recovery or a scale-down | A [later attempt](missing-level0-object-stops-a-recovery.md) failed. Serving the other partitions' tenants needs the retirement of single partitions. Naming the key in a query's 503 needs the controller's error in the ring: reading the ledgers' markers after each failed listing would add bucket requests during an overload. |
| A recovery waits until all packs are published | A retired partition has no replica that lists its packs, so they must be handed to other replicas, or queries must list them from the bucket. |
| Only some nodes can rebuild a deleted empty manifest | An empty root has no marker, so the bucket cannot distinguish its deletion from a mistyped tenant. Marking it costs each new tenant a request; accepting any name reports a mistyped repair as done. The 404 names the remedy. |
