# `ringlog query -n 1000` reordered the lines of a growing timestamp

**Found by** an independent tester (a model), on the clients.

**How it showed.** With whole-second timestamps and 3,000 lines/s, 13 of 30 commands printed a stream out of order, as on 7bdbd10.
With one constant timestamp, the command still ran after 170 s, which no release did.

**Cause.** The first page has only 500 lines, and was printed before the rest of its timestamp was read by `skip`. Those later
answers had newer lines.

**Fix.** A full page of one timestamp is requested again at the size that its lines allow, so up to 50,000 lines come from one
answer. The commands now take 0.1 s. Beyond a page, newer lines still follow those that were printed (open): the command cannot
take back its output, and to leave them out it would have to tell them from lines that a failed push has shifted.

**Tests.** `TestGrowingTimestampThatFitsInAPageStaysInOrder`. `TestGrowingTimestampOfSeveralPagesStaysInOrder` is expected to
fail.

**Cost.** The first 500 lines of such a timestamp are transferred twice.
