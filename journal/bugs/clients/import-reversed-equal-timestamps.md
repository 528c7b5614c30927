# An import of a backward query reversed the lines of each timestamp

**Found by** an independent tester (a model), on clients. `query --output json | import -` stored each stack trace upside down, and said "verified".

**Cause.** `query` is backward by default, and the order of the rows became that of equal timestamps.

**Fix.** Rows without a header are refused if a stream has different lines on one timestamp, unless most steps of the timestamp are forward. The error names `--direction forward`.
Reversing the rows would change their content hash, and so repeat an earlier import of them.

**Cost.** Such rows with a single timestamp show no direction, and need `ringlog export`. Batches before the first tie are already stored.

**Test.** `TestImportRefusesRowsWhoseTiesWouldBeReversed`.
