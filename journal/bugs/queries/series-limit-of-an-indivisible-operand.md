# The series limit refused the operand of an aggregation

An independent tester (a model), on answers, got 400 for `topk(3, X / on () group_left () T)` with 120,000 series in `X`, and for `count(X or vector(0))`.

**Cause.** Only evaluation in passes lifts the limit, and an operand without key labels had no passes.

**Fix.** Such an operand takes one pass, which only memory bounds.

**Cost.** Above the limit, the query scans twice. It still gets 400 if the operand exceeds the memory of one pass.

**Test.** `TestSeriesLimitDoesNotApplyToAnOperandWithoutKeyLabels`.
