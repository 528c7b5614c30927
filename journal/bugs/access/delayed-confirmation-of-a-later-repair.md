# A delayed `token confirm` confirmed a later repair

**Found by** an independent tester (a model), reproducing a known issue.

**How it showed.** A proxy held the request until after `repair-settings --confirm`. Unreviewed tokens could then read.

**Cause.** Unlike other changes, the confirmation had no base version.

**Fix.** It has one, and is refused if a page with tokens is newer. A repair rewrites every page, so no stored field is needed.

**Cost.** One more request for each command.

**Tests.** `TestNoStoredTokenWorksUntilRepairedTokensAreConfirmed`.
