# One node's corrupt reads replaced intact version markers

**Found by** an independent tester (a model), in the review of [another fix](corrupt-marker-stopped-a-recovery.md). A proxy corrupted the manifests and markers that the controller read,
during a `remove-node` whose drain took over 30 s. After the faults had ended, 11 of 24 tenants got 503 until a rebuild.

**Cause.** One read of the controller decided the replacement.

**Fix.** For an overdue drain, a second node must confirm the damage, as for `abandon-object`.

**Cost.** Up to two calls for each such tenant. The scale-down waits while no other upgraded node is reachable.

**Later.** Another independent tester (a model) showed the same through a recovery, which a scale-down starts if the removed node was stopped first: 176 replacements.
A recovery now needs the confirmation too, unless no other node is reachable. While the controller's reads are faulty, the recovery therefore waits. Its other decisions:

| Decision | On one node's corrupt reads |
| --- | --- |
| The repair of a ledger from its marker | It overwrote an intact ledger. A node that reads the ledger intact now prevents that. The repair also read the marker again after checking it, and a corrupt second response gave an empty ledger. It now uses the checked one. |
| The deferral of a corrupt section | Unchanged, since all queries may wait for it. The level-0 object is kept, and a node with intact reads copies the section again. Its tenant gets 503 until then. |
| Recording an object as missing | Unchanged. The record has no effect once the object is published. |

**Tests.** `TestMarkerIsReplacedOnlyAfterAConfirmationOfItsDamage`, `TestRecoveryOverwritesNoDocumentWhoseDamageIsUnconfirmed`,
`TestLedgerRepairUsesTheMarkerThatItHasVerified` and `TestDeferralOfAnIntactObjectEndsWithoutAnOperator`.
