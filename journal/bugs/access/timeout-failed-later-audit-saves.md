# One timeout failed the saves of later audit entries

**Found by** an independent tester (a model), on deletions. With 550 ms for each bucket request, two overlapping delete requests made
the saves of the next 12 time out, and SIGKILL lost those entries.

**Cause.** A request's timeout of a second canceled its PUT. Each later request first repeated that PUT, which then took two bucket requests,
and canceled it again.

**Fix.** A save continues for up to 10 s after its request has stopped waiting.

**Cost.** One goroutine for each save.

**Test.** `TestSaveOutlastsTheTimeoutOfItsCaller`.
