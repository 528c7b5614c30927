# Rebind left the newest copy open after a further move

**Found by** an independent tester (a model), on moves of the bucket.

**How it showed.** After moves from A to B and from B to C, `admin rebind` on A marked B and succeeded without a warning. A and C were
then both valid. A second copy of A passed in the same way. A return with `--former-bucket none` did not say that the copy stays valid.

**Cause.** The command did not read the marker of the former bucket, and with `none` not that of its own.

**Fix.** It refuses a former bucket whose marker names a third URL, and prints that URL for `--former-bucket`. If the flag names the
marked bucket, or is `none` on a return, it warns that the other copy may still accept nodes.

**Test.** `TestReturnIsRefusedIfTheCopyHasMovedOn`, `TestSecondMoveOfARetiredBucketNeedsItsURL` and
`TestReturnWithoutAComparisonNamesTheUnmarkedCopy`.

**Cost.** A second move from the same bucket needs `--former-bucket`.
