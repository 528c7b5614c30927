# A node of the earlier release committed an upgraded node's longer retention

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** During a rolling upgrade, `tenant set retention=30d` through an upgraded node deleted five acknowledged lines that no
compaction had seen. Beside a damaged manifest, the same command took 60 s instead of 45 s.

**Cause.** A node forwards each change of overrides to the first healthy owner of the settings, whatever its release. The earlier release
does not check which lines are still stored. A forwarding that timed out after 15 s did not count toward the 45 s of that check.

**Fix.** Until the upgrade is finalized, a node commits each change of a retention itself. The ring's record of the owner's release would
be outdated just after a rollback. A failed forwarding now shortens the check. The other forwarded changes, new tokens and limits,
have the same semantics in both releases.

**Cost.** Until `finalize-upgrade`, concurrent changes of retentions through several nodes retry each other's commits.

**Tests.** `TestRetentionIsNotForwardedBeforeTheUpgradeIsFinalized`, `TestFailedForwardingCountsTowardTheTimeoutOfTheExpiryCheck`.

## A longer retention in a shared file

A node of the earlier release also records a longer retention of its own `--config` file. On three processes with one file, five lines were unpublished
during an expiry, and the file's retention then went from 7 to 30 days:

| Upgraded nodes | Lines that remain |
| --- | --- |
| 0 | 0 |
| 2 | 0 |
| 3, before `finalize-upgrade` | 5 |

So the loss needs no upgraded node. The old one reads its file, commits the deletion, and applies it, and no request reaches another node first.
An upgraded node could store a `min_expiry_version` so high that the earlier release adds no deletion. That was not done: it would not cover a file that is changed before
the first upgraded node starts, and after a rollback, every longer retention would return late copies of expired lines. [Upgrading](../../../docs/upgrading.md) has the step.
