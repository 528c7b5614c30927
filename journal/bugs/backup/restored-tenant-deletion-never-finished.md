# After `restore --deletions-from`, the deletion of a resumed tenant never finished

**Found by** two independent testers (models), on deletion and on the operator's tools.

**How it showed.** The backup had a line with a timestamp after the tenant's resume. The request stayed `received`, and `resume` got 409.

**Cause.** The restore deleted the tenant again with the range that the resume had cut, so the purge spared the line.

**Fix.** Whatever sets the state `deleted` gives the request all time. A repeated `tenant delete` does so for a request that is stuck.

**Cost.** None.

**Test.** `TestRestoredSettingsDeleteATenantWhoseIDWasReused`.
