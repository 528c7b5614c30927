# The audit log omitted a valid operator token

**Found by** an independent tester (a model), reproducing a known issue.

**How it showed.** A node crashed just after its response, or the token was created with `--bucket`.

**Cause.** Entries were saved a second after the response, and only by nodes.

**Fix.** A credential is returned only once the bucket has its entry. Other operator requests wait up to a second for theirs. Commands
that change the settings with `--bucket` save an entry too.

**Cost.** One PUT before each response to an operator's change. A crash between the commit and that PUT leaves a token without an
entry, whose credential nobody has received. A crash still loses up to a minute of tenants' entries, which remain in the node's log.

**Tests.** `TestEachCreatedTokenHasAnAuditEntry`.
