# A tail with a level filter omitted a resend

This was a known issue, which an independent tester (a model) reproduced. `0d9a875` stored a line with one level, and a later release detected another
in its resend. A tail that filtered by the first level neither sent nor reported it.

**Cause.** Workers filtered by the resend's level, before the coordinator looked up the first copy.

**Fix.** A worker also returns, with a mark, each rejected line that passes with the level of the earlier rules. The coordinator sends it only if
such a first copy exists. The request's new field is not gated: an earlier worker ignores it and behaves as before, and the resends come just after an upgrade.

**Cost.** For a tail with a level filter, workers decode each new line that passes the line filters, and detect the level of the rejected ones again.

**Test.** `TestFollowerPassesAResendWhoseFirstLevelAloneMatches`. As an expected failure it gave the first copy a level that the earlier rules cannot give that line; it now has the one that they give.
