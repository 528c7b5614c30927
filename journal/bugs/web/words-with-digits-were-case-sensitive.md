# Words were case sensitive beside a digit or punctuation

**Found by** an independent tester (a model), on the web page.

**Cause.** Only text of letters and spaces got `(?i)`, so `http 500` found nothing.

**Fix.** All text with a cased letter gets it, IDs too.

**Test.** "pasted text finds its line in any case, with braces and across color codes", in `web_selection.test.js`.
