# A restore did not restart a cancel period of over 24 hours

**Found by** an independent tester (a model), on deletion.

**How it showed.** With a period of 7 days, the restored request kept its deadline.

**Cause.** The new period was limited to 24 hours, so that repeated restores would not add up the ages of their backups.

**Fix.** The first restart uses the request's own period, and is recorded in the history of changes. Only later ones are limited, to
the tenant's override or the default.

**Cost.** None.

**Tests.** `TestRestoreRestartsALongCancelPeriodWithoutAddingTheAgeOfTheBackup`.
