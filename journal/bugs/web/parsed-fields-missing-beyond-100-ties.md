# A row had no parsed fields beyond 100 ties

**Found by** an independent tester (a model), on the web page.

**Cause.** Its lookup sent no limit, filtered by the first run of ASCII, and took a miss for a line without fields.

**Fix.** It pages through the ties that have the longest plain part of the line, and reports a miss.

**Test.** "a line among many ties has its parsed fields", in `web_selection.test.js`.
