# A repeated `admin rebind` compared nothing, and reported success

**Found by** an independent tester (a model), on the fixes of moves.

**How it showed.** The former bucket rejected the credentials, so the command warned and bound an incomplete copy. Repeated with
`--former-bucket-credentials-file`, it succeeded without a comparison, a marker or a warning.

**Cause.** The first run had replaced the recorded locations, so the second saw no move, and ignored the flag.

**Fix.** The flag fails if no former URL is known. Each warning gives the `--former-bucket` value for a repetition, and a run that knows
no former URL says that it compares nothing.

**Also changed**, after a lead of that tester: the comparison ignores the empty objects that some tools store for directories, since a
copy tool may omit them. No such tool was run.

**Tests.** `TestRepeatedRebindDoesNotIgnoreTheFormerCredentials` and `TestComparisonIgnoresDirectoryMarkers` in `cmd/ringlog`.
