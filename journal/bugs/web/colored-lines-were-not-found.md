# Colored lines could not be found by the text or the fields that the page showed

**Found by** an independent tester (a model), on the web page.

**Cause.** The page removed color codes for display, but searched and parsed the raw line.

**Fix.** Fields, and searches for several words, use `decolorize`. A first filter on the longest word keeps that from running on every line.

**Test.** "pasted text finds its line in any case, with braces and across color codes", in `web_selection.test.js`.
