# The histogram of a range of decades lost its last bar

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** With a range from the year 2000, the page listed 50 lines under an empty histogram.

**Cause.** The step was sent as a float of seconds. If that rounded up, the last evaluation lay after the end of the range.

**Fix.** A whole number of milliseconds is sent as such.

**Tests.** The browser test "the histogram of a range of decades has its last bar".
