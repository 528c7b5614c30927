# An import without the scope read can repeat or reorder lines (open)

**Found by** independent testers (models), with [the other cases](import-identities-depended-on-the-filter.md) of lines that the tenant already has. The import says "not verified".

**Cause.** Only a query tells the import the identities and the order of the stored lines. [Ties with explicit levels](concurrent-imports-repeat-a-line-with-a-level.md) no longer need it.
Lines that were pushed with a key, and ties over 960 KiB after an export with another filter, still repeat.

**Why the import cannot fail first.** Take one export with the tie A, B, one token without the scope `read`, and two tenants. The first is empty, and `b4d8a7ee` documents that this import succeeds.
The second has only B. No push can precede a stored line, so that import must fail or reorder. The client has the same input in both, so only a response could make it fail.
That response would tell a token that may not read whether the tenant has the line B, for any B that it guesses. A weaker test, such as for any line in the range, leaks too, and refuses a plain repetition.
So no fix exists for the order.

**What is left to try.** The repetitions could be avoided without a different response, if the server ran the query and adopted the stored identities. That was not built: a push would depend on the
query path, would scan for a token that may not read, and would show by its duration what it has found.

**Test.** `TestImportWithoutTheScopeReadStoresNoLineAgain` is expected to fail.
