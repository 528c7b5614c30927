# A delayed `PATCH` shortened a retention after a later change

**Found by** a review of the code; an independent tester (a model) reproduced it with a paused node. `retention=7d` applied after a later
`90d`, and a compaction deleted the lines.

**Cause.** Without `X-Ringlog-Settings-Version`, the node took the version at which it read the request. Nothing else shows a request's age.

**Fix.** Without that header, `confirm=true` has no effect on a change of the settings, and a change that needs it gets 428. That includes
the deletion of a tenant. Changes that need no confirmation work as before.

**Cost.** Scripts that confirm such changes over HTTP must read the version first. The commands always did.

**Test.** `test/settings_order_test.go`.
