# `unpack` failed a metric query that used only stored labels

**Found by** an independent tester (a model), on answers.

**How it showed.** `sum by (app) (count_over_time({...} | unpack [1m]))` got `JSONParserErr` for a plain line, where `json` gives
the count.

**Cause.** `unpack` also replaces the line, so it was never skipped.

**Fix.** It is skipped like the other parsers if nothing reads the line afterwards.

**Tests.** Three cases of `TestMetricCases`.
