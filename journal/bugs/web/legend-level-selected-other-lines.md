# A level in the legend selected other lines than it counted

**Found by** an independent tester (a model), on the web page.

**Cause.** The legend folded case and took a missing level for `unknown`, but filtered by the exact name.

**Fix.** The filter is built from the groups that the histogram has counted.

**Test.** "a level in the legend selects the lines that it counts", in `web_selection.test.js`.
