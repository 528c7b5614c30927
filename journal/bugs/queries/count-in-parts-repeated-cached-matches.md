# A filtered count in parts counted cached matches twice

**Found by** an independent tester (a model), on answers.

**How it showed.** Over 68,000 objects, a count gave 466 instead of 320 once a shorter query had filled the cache.

**Cause.** A cached list of matches was cut only at the start of its cell. The cell of a part ends before the last step, so two parts counted the end of the list.

**Fix.** The list is cut at both ends. Summaries and cached aggregates already were.

**Test.** `TestCountInPartsCountsCachedMatchesOnce`.
