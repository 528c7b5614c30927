# The web page showed a silent or dead node as healthy

**Found by** an independent tester (a model), on the web page.

**How it showed.** With the node paused or killed, Live stayed green, the ring showed "3 of 3", and a search stayed at
"Searching…". Live was also green after an invalid query.

**Cause.** No request had a timeout, the button showed the URL and not the connection, and a failed refresh left the last ring on
the page.

**Fix.** Each request has a timeout, and a failed refresh removes the ring. The tail asks for positions, which arrive every 10
seconds, and Live is green only while they do. It turns off when the tail ends or cannot start.

**Tests.** `web_faults.test.js`, `TestIdleTailSendsHeartbeatsWhileItsReadsSucceed`.

**Cost.** Each frame of the page's tail has the fields for resuming, and an idle tail with `resume_from` gets a frame every 10
seconds.
