# Context was wrong after a stage that changes lines or labels

**Found by** an independent tester (a model), on the web page.

**Cause.** It took the changed labels for a selector, and compared the changed text with the stored one.

**Fix.** It handles `decolorize` and dropped errors, and otherwise names the stage, as `ringlog query -C` does.

**Test.** "Context shows the stored stream, or says why it cannot", in `web_selection.test.js`.
