# `--deletions-from` refused valid sources without tokens

**Found by** an independent tester (a model), reviewing the fixes of tenants and tokens.

**How it showed.** A backup of the moved cluster, and the original without `cluster/id.json`, were refused as another cluster.

**Cause.** Without a token, only the source's identity could prove its origin.

**Fix.** The ring's cluster ID replaces a lost identity, and a data or audit object that both backups list is proof too. Where no proof
remains, `--force` accepts the source. An older source, or one that lacks a token, is still refused.

**Cost.** Without tokens, the bucket of a cluster after two moves, or a backup that shares no object, needs `--force`.

**Tests.** `TestDeletionSourceNeedsNoToken`.
