# The web page searched another time range than its URL had

**Found by** an independent tester (a model), on the web page.

**How it showed.** In the hour that daylight saving time repeats, Run moved the range by an hour. An unescaped `+05:30` gave the
last 15 minutes, and fractions of a second were dropped.

**Cause.** Run parsed the local times of the inputs again, although they were unchanged. A URL was read in whole seconds, and an
invalid one gave the default range.

**Fix.** An unchanged input keeps its instant. A URL is read to the millisecond, a space before an offset is a plus sign, and any
other invalid range is an error.

**Tests.** The browser tests "Run keeps a range in the hour that daylight saving time repeats" and "the range of a URL is used
exactly, or refused".

**Cost.** A URL with a time in another format, or finer than a millisecond, is refused.
