# A resend without timestamps was stored again after a restore or a move

**Found by** the developers (models), as a cost of the [fix for keyed resends](../ingestion/keyed-resend-without-timestamp.md).

**Cause.** Backups and moves omitted the objects with the time of each such push's first attempt. The resend got a new time, and so a new identity.

**Fix.** They copy all of these objects, after the manifests. A first fix copied each tenant's newest 10,000, since 10 such pushes a second give 26 million objects in 30 days, and a command holds
the inventory in memory. The inventory now lists packs of some thousand objects, by the first digits of their hashes, and a restore unpacks them. `--allow-damage` omits a damaged pack.

**Cost.** Only for tenants that send keys without timestamps: each backup lists their objects twice and reads all, and a restore or a move writes all, 32 at once. By calculation,
that takes 10 minutes for each million at 20 ms a request, during which a moving cluster is stopped.

**Tests.** `TestResendAfterAMoveGetsTheFirstArrival`, `TestResendAfterARestoreGetsTheFirstArrival`, `TestRestoreFailsIfTheTargetDropsAnArrival` and `TestRestoreCanOmitADamagedArrival`.
