# The tooltip on a spike showed the value beside it

**Found by** an independent tester (a model), on the web page.

**Cause.** It took the nearest step, although a pixel covers several.

**Fix.** It takes the step of the pixel with the largest value.

**Test.** "the tooltip has the value of a spike that is narrower than a pixel", in `web_selection.test.js`.
