# One logged NUL character ended `ringlog push`, and the application with it

**Found by** an independent tester (a model), on clients.

**How it showed.** `node app.js | ringlog push` stored 10 of 200 lines after a visitor had put `%00` in a logged path.

**Cause.** The first line that was not text ended the input, also after thousands of valid ones.

**Fix.** If a pipe's first line is text, a later one that is not is skipped and reported, like an overlong line, and the exit status is 1. Storing it was rejected: a pipe in another encoding would
be garbled without a notice. Files are still refused before anything is pushed.

**Test.** `TestPushLinesSkipsALaterLineThatIsNotText`. `TestPushLinesStoresEveryReadableLineBeforeAnError` now ends with a read error instead of an invalid byte.
