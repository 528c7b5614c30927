# Context ended at 24 hours without a notice, and failed with `max_query_length=1d`

**Found by** an independent tester (a model), on the web page.

**Cause.** It listed the labels of two days in one request.

**Fix.** It halves a refused range, and names its range if a side has fewer lines than asked for.

**Test.** "Context fits the limit of a query's length, and names its range", in `web_selection.test.js`.
