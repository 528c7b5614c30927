# The order of tied streams depended on the page size

**Found by** an independent tester (a model), on the web page.

**Cause.** Ties kept the ascending order of the response, whereas the server pages backward.

**Fix.** The page orders them as the server does. A download still runs the query again, so it has late lines that the list lacks, and says how many lines it has.

**Test.** "the list and the download have one order across streams and pages", in `web_selection.test.js`.
