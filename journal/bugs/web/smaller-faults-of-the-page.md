# Partial answers, Forward and impossible dates

**Found by** an independent tester (a model), on the web page.

**Cause.** Only the first page offered partial results, and their download had no mark. Run kept the range of the earlier run in its history entry. `Date.parse` moved February 30 into March.

**Fix.** Each is corrected. Two remain: very long lines are slow to lay out, and selecting a field beyond the length limit of a query gets that error.

**Test.** "Load more offers partial results, and their download says so" and "Forward returns to the range of the last run, and an impossible date is refused", in `web_selection.test.js`.
