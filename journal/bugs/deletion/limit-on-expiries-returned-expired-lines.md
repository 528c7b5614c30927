# The limit of 64 deletions let expired lines return

**Found by** an independent tester (a model), on restores and deletions. After two edits of a `retention_stream` of 32 rules, a repair of the settings or a further edit
let a returning node bring back 32 of 32 expired lines.

**Cause.** Each edit adds a deletion for every rule. At the limit, the new deletion was omitted, or an old one without stored entries was removed. But hiding late copies
is the purpose of both.

**Fix.** No deletion is omitted, in a change or a repair. One is removed only beyond 512, and only if a later deletion of all streams covers it. While 512 have not
passed the tenant's longest retention, a new list of rules gets 409 before anything is stored.

**Cost.** That refusal, after at least 16 edits within the retention. The settings and each query of such a tenant have up to eight times as many deletions, and
more if none of its lines ever reaches its longest retention. A longer retention that the previous release commits still keeps only the last 64.

**Tests.** `TestRepairAtTheLimitOnDeletionsOmitsNone`, `TestLimitOnDeletionsRemovesNoneWithStoredEntries`, `TestLimitOnDeletionsRefusesOnlyNewStreamRetentions`.
