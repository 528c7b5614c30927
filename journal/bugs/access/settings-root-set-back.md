# A settings root that was set back confirmed an outdated retention

**Found by** an independent tester (a model), on the fix for [outdated retentions](../storage/outdated-retention-hid-lines.md).

**How it showed.** A node was paused while a retention grew from 10 to 90 days, and `settings/root.json` was then set back by one
version. The node answered 200 without a line of 20 days ago, and refused such lines with 400. By reading, it would also have used the
shorter retention for an expiry.

**Cause.** `readPages` took an unchanged ETag of the root for unchanged settings, and returned before it read the version marker.

**Fix.** Every refresh compares the root with the marker. Reading the marker only after a pause would miss a change and a rollback
between two polls. A copy with the marker's version, but other content, no longer counts as the newest either.

**Test.** `TestRootThatWasSetBackDoesNotConfirmACopyOfItsVersion` in `internal/tenant`.

**Cost.** A refresh has two GETs instead of one: on an idle node every 2 to 4 s, and before each expiry. The two tests that bound a
node's requests count that pair as one.
