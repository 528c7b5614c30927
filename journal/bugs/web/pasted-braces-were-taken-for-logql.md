# Pasted text with braces was taken for LogQL

**Found by** an independent tester (a model), on the web page.

**Cause.** Any leading brace, and `vector(` anywhere, counted as LogQL, and gave a parse error.

**Fix.** A selector needs a name and an operator, and `vector` one argument in the position of an operand. After a parse error, the page offers to search for the text.

**Test.** "pasted text finds its line in any case, with braces and across color codes", in `web_selection.test.js`.
