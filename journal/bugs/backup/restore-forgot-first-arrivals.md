# A resend without timestamps was stored again after a restore or a move

**Found by** the developers (models), as a cost of the [fix for keyed resends](../ingestion/keyed-resend-without-timestamp.md).

**Cause.** Backups and moves omitted the objects with the time of each such push's first attempt. The resend got a new time, and so a new identity.

**Fix.** They copy each tenant's newest 10,000, after the manifests. Those include the pushes that were in progress at the stop or the backup, which are the
ones that a client resends. `--allow-damage` omits a damaged one.

**Cost.** A listing of all these objects, and up to 10,000 small reads and inventory entries for each tenant that sends keys without timestamps.

**Left.** An older push is stored again. Copying all would work, but 10 such pushes a second give 26 million objects in 30 days, and a command holds the
inventory in memory. A complete fix needs a format that packs them.

**Tests.** `TestResendAfterAMoveGetsTheFirstArrival`, `TestRestoreCanOmitADamagedArrival`, and `TestResendAfterARestoreGetsTheFirstArrival`, which ends with the expected failure.
