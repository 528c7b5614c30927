# The series limit refused the operand of an aggregation

An independent tester (a model), on answers, got 400 for `topk(3, X / on () group_left () T)` with 120,000 series in `X`, and for `count(X or vector(0))`.

**Cause.** Only evaluation in passes lifts the limit, and an operand without key labels had no passes.

**Fix.** The vectors of such an operand have no series limit. If one of its leaves exceeds the limit, it takes one pass, which only memory bounds.
That pass alone did not fix the tester's query, which needs more memory than a pass has.

**Cost.** Such an operand still gets 400 if it exceeds the memory, since it cannot be divided.

**Test.** `TestSeriesLimitDoesNotApplyToAnOperandWithoutKeyLabels`.
