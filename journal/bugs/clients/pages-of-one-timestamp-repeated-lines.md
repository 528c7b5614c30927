# Pages of one timestamp repeated lines after a push

**Found by** an independent tester (a model), on the web page. `ringlog query` had the same fault.

**How it showed.** 500 lines had one timestamp, and 90 more were pushed with it after the first page. Load more repeated 60 lines and
omitted 60.

**Cause.** Such pages were addressed by `skip`, a position that the push shifted.

**Fix.** The web page requests the timestamp's lines again from the first, and adds those that it does not show. The command, whose
results have any size, keeps `skip`. Once a page has an entry equal to one of an earlier page, it counts the entries, reads them again,
and uses a page only if the count is unchanged after it.

**Tests.** `TestPushBetweenPagesOfOneTimestampRepeatsNoLine`, and the browser test "Load more has no gaps or repeats after a push with
the same timestamp".

**Cost.** For a timestamp with more than a page of lines, the command keeps a hash of each. If some are identical, it makes one
more request for each page, and about 35 to count them, and another for each 50,000.
