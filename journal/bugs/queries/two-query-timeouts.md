# A query could take twice `--query-timeout`

**Found by** a reviewer (a model), by reading.

**How it showed.** It was not run before the fix.

**Cause.** The wait for memory and the execution each had the whole timeout.

**Fix.** Both count from the request's arrival.

**Tests.** `TestQueryTimeoutIncludesTheWaitForMemory`.
