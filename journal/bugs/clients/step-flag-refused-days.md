# `--step` refused days

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** `--step 1d` failed, although the manual gives it the units of `--since`. So did `--retry-timeout 1d`.

**Cause.** Both were durations of Go's flag package.

**Fix.** They accept the units `d`, `w` and `y` too.

**Tests.** `TestDefaultStepsCoverTheWholeRange`.
