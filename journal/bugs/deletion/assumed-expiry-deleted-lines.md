# A longer retention deleted lines by a guess of what had expired

**Found by** independent testers (models), on upgrades, restores and the known issues. Each case lost lines without any compaction:

- A restore of an earlier release's backup, started with a longer retention.
- After an upgrade, two shortenings in a row, or one shortening and then any publication.
- After an upgrade or a rebuild, a mistaken `apply-retention`.

**Cause.** For a manifest without a record of its expiries, the longer retention deleted everything that the old one could have expired. Each
case made the guess of that retention, or of its time, wrong in another way.

**Fix.** The guess is deleted, with the listing of modification times. Only a recorded expiry becomes a deletion. `shortening` is still written,
because a node of the previous release guesses.

**Cost.** After damage or an upgrade from a release without the record, a longer retention returns a late copy of expired lines, once.

**Tests.** `TestUnknownExpiryDeletesNothing`, `TestLateCopyIsHiddenOnlyByARecordOfItsExpiry`. They replace tests that asserted the guess.
