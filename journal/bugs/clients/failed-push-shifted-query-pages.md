# A failed push made `ringlog query` omit acknowledged lines

**Found by** an independent tester (a model), on the clients.

**How it showed.** 2,000 lines had one timestamp, and a push of 50 more got 503 from a node that was cut off. Within a second of
the heal, exports through a load balancer omitted 50 acknowledged lines, with exit status 0. 7bdbd10 does the same.

**Cause.** Paging by `skip` assumed that entries only move to later positions. A push without a 204 can be in one answer and not
in the next, which moves them to earlier ones.

**Fix.** Such a timestamp now [fits in one page](query-reordered-a-growing-timestamp.md). Beyond a page, pages overlap by one entry,
and are read again if one lacks it. Once a page repeats any other entry, the command counts instead, and the count may now fall.

**Faults of the first fix**, found by an independent tester (a model) of that change. A template with `now` gives other lines in each
answer, so no page had its overlap, and the first was printed again. Such a query now has no overlap. And any equal line passed for the
overlap, which must now be the last line of its stream. A further tester showed that equal lines still made such a query start again, and that the
word `now` in a filter counted too. Its pages are now not compared at all (`TestEqualLinesWithTheCurrentTimeArePagedOnce`). A third showed that the pattern still
matched the word between two actions, and that a push then repeated 100 lines. The parser now decides (`TestOnlyCallsOfNowReadTheClock`).

**What remains (fixed by b4d8a7ee).** The counts before and after a page agree, but the page itself disagrees on the failed push. A query with `now` notices
no shift at all. Closing that needs a server that keeps a snapshot between requests, which is a new feature.

**Tests.** `TestFailedPushThatLeavesTheAnswerHidesNoLine`, `TestEqualLinesDoNotPassForTheOverlapOfPages` and
`TestLinesWithTheCurrentTimeArePagedOnce`. `TestFailedPushThatOnlyTheCountsSeeHidesNoLine` is expected to fail.
