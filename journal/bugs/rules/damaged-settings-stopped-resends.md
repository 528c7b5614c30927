# Damaged settings stopped the resends of a group whose queries all fail

**Found by** an independent tester (a model), in a review of the copies of rules.

**How it showed.** With a corrupt `settings/root.json`, the group sent nothing, and the API listed its alert as firing.

**Cause.** Such a group waited until the node had read the bucket for 15 s, so that a successor could store its alerts. That access is the poll of the
settings, which fails until their repair.

**Fix.** The 15 s count from the sender's own first successful read of the alerts.

**Cost.** One resend is late by up to 23 s when the damage begins.

**Test.** `TestGroupWithFailedQueriesResendsWhileTheSettingsAreDamaged`.
