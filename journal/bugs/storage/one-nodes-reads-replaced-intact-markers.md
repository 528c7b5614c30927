# One node's corrupt reads replaced intact version markers

**Found by** an independent tester (a model), in the review of [another fix](corrupt-marker-stopped-a-recovery.md). A proxy corrupted the manifests and markers that the controller read,
during a `remove-node` whose drain took over 30 s. After the faults had ended, 11 of 24 tenants got 503 until a rebuild.

**Cause.** One read of the controller decided the replacement.

**Fix.** For an overdue drain, a second node must confirm the damage, as for `abandon-object`. A recovery still decides alone, since queries wait for it and no other node may run.

**Cost.** Up to two calls for each such tenant. The scale-down waits while no other upgraded node is reachable.

**Test.** `TestMarkerIsReplacedOnlyAfterAConfirmationOfItsDamage`.
