# One tenant's invalid bulk requests got another tenant 503

**Found by** an independent tester (a model), on resource limits.

**How it showed.** Beside four clients with bulk requests of 40 MB (79 KB of gzip), over half of another tenant's pushes of 4 MB got 503.

**Cause.** A regular expression ran for 5 s, without a checkpoint, on a document that began like an action line. Large pushes are decoded one at a
time, and nothing limited a turn.

**Fix.** Only a line of up to 8 KiB can be a misplaced action. For any other slow input, such as old lines under a costly delete request, a decoding
ends with 503 once it has had 3 s of CPU time and another tenant waits for its turn or its memory.

**Cost.** Such a push succeeds only while no other tenant waits. Each tenant with slow input can still delay a large push by one turn.

**Tests.** `TestSlowDecodeYieldsItsMemoryOnlyToAnotherTenant` and `TestMissingBulkDocumentRejectsTheRequest`.

**Later.** Such documents of 4 KiB still took about 100 times as long as others, and delayed another tenant by 7 s. A scanner of one pass has replaced
the regular expression. `TestBulkDocumentsThatBeginLikeAnActionAreDecodedLikeOthers` shows it, and `TestActionLinesAreThoseOfTheirGrammar` compares the two.
