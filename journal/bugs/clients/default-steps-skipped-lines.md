# The default steps of a metric query skipped lines

**Found by** an independent tester (a model), on the web page.

**How it showed.** `count_over_time({app="x"}[1m])` over 24 hours showed "Nothing matches" for a burst of 1,800 lines, and
`ringlog query` printed nothing. With `[1h]`, the lines of the last minutes were missing.

**Cause.** The step was 1/250 of the range whatever the window, and the steps were counted from the start.

**Fix.** The default step is at most the query's shortest window, and the last evaluation is at the end of the range. If that would
exceed the server's 11,000 steps, the page and the command say that lines are not counted.

**Tests.** `TestDefaultStepsCoverTheWholeRange`, and the browser test "the steps of a metric query cover the range, or say that they
do not".

**Cost.** Up to 11,000 samples for each series in place of 251.
