# The web page kept the labels of the previous tenant

**Found by** an independent tester (a model), on the web page.

**How it showed.** With the node paused, entering another tenant left the first tenant's labels and values in the panel.

**Cause.** The panel was replaced only when the answer arrived.

**Fix.** It is emptied before the request.

**Tests.** The browser test "the labels of a tenant are removed when another is entered".

**Cost.** The panel shows "Loading…" for a moment after each search.
