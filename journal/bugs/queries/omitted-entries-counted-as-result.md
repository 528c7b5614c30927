# Queries with `interval` or `skip` and a small result got 400

**Found by** an independent tester (a model), on query answers.

**How it showed.** Over 6,000 lines of 40 KB, `limit=20&interval=1s` and `limit=10&skip=5000` got "the result needs more than
154 MiB". So did a `line_format` that shortened the lines.

**Cause.** Whatever a search held counted as the result, also the entries that the query then omitted or shortened.

**Fix.** A search lowers its limit when it reaches the size of the largest result, and the query continues with another page.
Only the step that adds entries to the result refuses it for its size.

**Test.** `TestOmittedEntriesDoNotCountAsResult`.

**Cost.** A query whose result is too large reads a whole page, and sometimes a second one, before it gets 400. The entries of a
single timestamp still count with their stored lines.
