# Stored rules were outside the memory budget

**Found by** an independent tester (a model), on stress.

**How it showed.** The rules of 152 tenants took an evaluator of 256 MiB to 325 MiB.

**Cause.** The evaluator kept every decoded document, and counted none.

**Fix.** Expressions and templates stay in memory within 1/8 of the budget. Other groups take theirs from the cache or the bucket for each
evaluation. Large documents are read a few at a time.

**Cost.** A group beyond the quota fails in an outage of the bucket once the cache has evicted it. About 8 KiB for each group are counted,
but not limited.

**Tests.** `TestRulesBeyondTheQuotaRunWithoutStayingInMemory`.
