# The web page showed a parse error as escaped JSON

**Found by** an independent tester (a model), in Chromium.

**How it showed.** For `{app:"a"}`, the notice read `{"error":"parse error at line 1, col 5: unexpected \":\"…","status":"invalid-query"}`.

**Cause.** The notice asks `format_query`, the only read endpoint whose errors are JSON. The test looked only for the words "parse error".

**Fix.** The page's client takes the member `error` of such a response.

**Tests.** "a query with a mistake shows its parse error, and stays in the box" in `web_selection.test.js`.
