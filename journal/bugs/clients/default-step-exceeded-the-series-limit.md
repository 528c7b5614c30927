# The default step exceeded the limit of series

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** A query over 7 days without `--step` got 400 for over 100,000 series, where 7bdbd10 answered. The web page had
the same rule.

**Cause.** The shorter default step reads more lines, and so finds more series. The fallback to a longer step knew only the memory
limit.

**Fix.** The limit of series leads to the fallback too.

**Tests.** `TestDefaultStepIsLongerIfTheResultExceedsALimit`, and the browser test "a chart that is too large for the node has
fewer steps, and says so".
