# Context and links pointed to another of several equal lines

**Found by** an independent tester (a model), on the web page.

**Cause.** The ID of a row omitted its metadata and its occurrence, and Context compared only the text.

**Fix.** Both are part of the ID and of the comparison. An earlier link is a prefix of the ID, and still opens.

**Test.** "Context and the link tell equal lines of one timestamp apart", in `web_selection.test.js`.
