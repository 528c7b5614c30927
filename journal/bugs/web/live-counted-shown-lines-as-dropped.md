# Live counted lines as dropped that it had since shown

**Found by** an independent tester (a model), on the web page.

**Cause.** It only added to the count, and did not remember the dropped identities.

**Fix.** It keeps up to 100,000 of them, and removes each that arrives. Rows stay in the order of their arrival.

**Test.** "Live stops counting a dropped line once it has arrived", in `web_selection.test.js`.
