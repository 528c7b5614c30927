# A cursor with a default range got 400

**Symptom.** The second page of a log query without `end` got 400, "the cursor belongs to another query".

**Cause.** A cursor sets the request's time to that of the first page. The check for a disputed time then replaced it with the clock's,
so the default range no longer matched the cursor's hash.

**Fix.** A request with a cursor does not read the clock for its range.

**Test.** `TestPagingCursor/parameters`.
