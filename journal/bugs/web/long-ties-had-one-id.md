# Context did not find one of two long lines with one timestamp

**Found by** an independent tester (a model), on clients.

**Cause.** The ID of a row hashed only the first 10,000 characters, so the second line counted as a repetition of the first.

**Fix.** The ID of a longer line ends with a hash of the rest, so earlier links still open. Beyond 50,000 ties, the error now names that limit.

**Test.** "Context and the link tell lines of one timestamp apart that differ only at their end", in `web_selection.test.js`.
