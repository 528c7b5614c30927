# With tokens, a link lost its line

**Found by** an independent tester (a model), on the web page.

**Cause.** Entering the token cleared `line`, and Back preferred the empty position of the refused search.

**Fix.** A new token keeps `line`, and a position without rows is ignored.

**Test.** "a link opens its line after the token is entered", in `web_selection.test.js`.
