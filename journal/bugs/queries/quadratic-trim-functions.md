# The trim functions of templates took quadratic time

**Found by** an independent tester (a model), on memory.

**How it showed.** `trimAll` with 300,000 characters outlasted the query timeout and its client.

**Cause.** `strings.Trim` searches a non-ASCII set for each character of the text.

**Fix.** The characters are looked up in a set.

**Tests.** `TestTrimFunctionsTakeLinearTime`, which timed out after 15 s without the fix.
