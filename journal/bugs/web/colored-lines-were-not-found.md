# Colored lines could not be found by the text or the fields that the page showed

**Found by** an independent tester (a model), on the web page.

**Cause.** The page removed color codes for display, but searched and parsed the raw line.

**Fix.** Fields, and searches for several words, use `decolorize`. A first filter on the longest word keeps that from running on every line.

**Test.** "pasted text finds its line in any case, with braces and across color codes", in `web_selection.test.js`.

## Two remainders

**Found by** an independent tester (a model), on clients, after the fix above. A search for `req-77` missed a line with a color code beside the hyphen, since the first filter
took `-` and `_` for letters. It also missed every stream whose `service_name` has a line break, which `=~".+"` does not match. The text is now split at those characters too, and the
selector is `!=""`, as in the example of `ringlog export`. A color code between two letters still hides the word.

**Test.** "a text search finds an ID with a color code, in a service whose name has a line break", which failed without the fix.

## Other terminal sequences

**Found by** an independent tester (a model), on clients. A search missed a line whose color ended with `tput sgr0`, which writes `ESC ( B`. The page omitted
charset, OSC and all CSI sequences, but `decolorize` only CSI sequences without intermediate bytes. It now removes the same ones. Nodes of the previous release do not, until they are upgraded.

**Test.** `TestStageCases`, of which two new cases failed without the fix.
