# After a restore, a revoked operator token confirmed itself

**Found by** an independent tester (a model), reproducing a known issue.

**How it showed.** The token ran `token confirm`, created a read token and read the lines. A revoked write token got 204.
`--deletions-from` applied no revocation.

**Cause.** The wait for the confirmation exempted the scopes `write`, `operator` and `metrics`.

**Fix.** Every stored token gets 503 until the confirmation, which takes `--bucket` or the token of a node's file. `--deletions-from`
copies the revocations.

**Cost.** After a restore or a lossy repair, pushes with a token get 503 until the confirmation, and agents must buffer meanwhile.

**Tests.** `TestNoStoredTokenWorksUntilRepairedTokensAreConfirmed`, which replaces a test that asserted the exemptions, and
`TestRestoredSettingsGetLaterRevocations`.
