# A node of the earlier release committed an upgraded node's longer retention

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** During a rolling upgrade, `tenant set retention=30d` through an upgraded node deleted five acknowledged lines that no
compaction had seen. Beside a damaged manifest, the same command took 60 s instead of 45 s.

**Cause.** A node forwards each change of overrides to the first healthy owner of the settings, whatever its release. The earlier release
does not check which lines are still stored. A forwarding that timed out after 15 s did not count toward the 45 s of that check.

**Fix.** Until the upgrade is finalized, a node commits each change of a retention itself. The ring's record of the owner's release would
be outdated just after a rollback. A failed forwarding now shortens the check. The other forwarded changes, new tokens and limits,
have the same semantics in both releases.

**Open.** A node of the earlier release records a longer retention of its own `--config` file with its own code, and no upgraded node can
prevent that. The upgrade notes therefore exclude that change.

**Cost.** Until `finalize-upgrade`, concurrent changes of retentions through several nodes retry each other's commits.

**Tests.** `TestRetentionIsNotForwardedBeforeTheUpgradeIsFinalized`, `TestFailedForwardingCountsTowardTheTimeoutOfTheExpiryCheck`.
