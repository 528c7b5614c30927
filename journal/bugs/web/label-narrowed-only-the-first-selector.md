# A label narrowed only the first selector of a ratio

**Found by** an independent tester (a model), on the web page.

**Cause.** `setMatcher` edited one selector.

**Fix.** It edits each.

**Test.** "a label narrows each selector of a ratio", in `web_selection.test.js`.
