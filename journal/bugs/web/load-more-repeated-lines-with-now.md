# Load more repeated lines if a template called `now`

**Found by** an independent tester (a model), on the clients.

**How it showed.** 1,000 lines gave 1,004 rows, or 2,400 if they shared a timestamp.

**Cause.** Each page begins with the last timestamp again, and the page recognized the earlier entries by their content. With `now`,
that differs in each answer.

**Fix.** For such a query, an entry is identified by its position in its stream. `ringlog query` has
[the same rule](../clients/failed-push-shifted-query-pages.md), and the same remaining gap: a push to that timestamp between two pages shifts them.

**Test.** "Load more has no repeats if a template calls now", in `web_accuracy.test.js`.
