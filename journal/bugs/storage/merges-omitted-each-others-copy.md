# Two merges each omitted a line because of the other's copy

**Found by** an independent tester (a model), on leads from the code.

**How it showed.** With a hedged push, two round owners, two compactors and four delayed bucket requests, an acknowledged line was lost, and `verify`
saw nothing.

**Cause.** A merge may omit an entry that a checked object outside its inputs has. That is safe only if none of its inputs can serve another merge in
the same way. `CommitChecks` makes an object checked under its old ID, and a commit required only that each input was still listed.

**Fix.** A commit is refused unless each object that it removes is listed with the `IsChecked` that its writer saw (T32).

**Cost.** A merge whose input is checked meanwhile is repeated.

**Test.** `TestT32MergesDoNotOmitEachOthersCopy`. `TestConcurrentOwnersAndCompactorsKeepEveryEntry` runs two owners and two compactors with pauses at
random requests, but did not find this bug in 1,000 seeds. Nor did 600 seeds of random interleavings on the catalog alone, so that test was not kept.
