# A corrupt ledger or level-0 section stops a scale-down of running nodes (open)

**Found by** an independent tester (a model), on damage. With one such object among 4 nodes, the removed node was still `leaving` after 70 to 100 s, instead of under 10 s.
No query failed, and `admin rebuild` of the ledger ended it. `b4d8a7ee` behaves alike.

**Cause.** The controller recovers an overdue partition only if queries fail meanwhile.

**Lead.** Recover it in any case, once a second node has confirmed the damage: [one node's reads](one-nodes-reads-replaced-intact-markers.md) must not decide. That was not attempted.

**Test.** `TestScaleDownFinishesBesideDamageThatOnlyARecoveryPasses` is expected to fail.
