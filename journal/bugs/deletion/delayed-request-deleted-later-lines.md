# A delayed delete request without `end` deleted later lines

**Found by** an independent tester (a model), on the history of requests. A request waited at a paused node, its repetition got 204, and 10 lines
were pushed. The first request then moved the end to the time of the resumption, and hid all 10.

**Cause.** `end` defaulted to the time of the handler.

**Fix.** It defaults to the arrival of the request, which is also the request's creation. The cancel period begins when the node handles it.

**Remains.** A wait in a gateway. A node gets the same bytes at the same times in these histories, so no fix exists without a parameter from the client:

1. Attempt A waits in a gateway. Its repetition B is stored, and lines are pushed. A arrives, and must keep them.
2. B is stored, and lines are pushed. The client then sends A, which must delete them.

Refusing A in both would refuse the repetition that the documents require after a 503. `end` decides it, and the documents tell programs to pass it.

**Cost.** `cancelable_until` exceeds `created_at` by the cancel period and the request's wait, 2 ms in the tester's script.

**Test.** `TestDelayedDeleteRequestWithoutEndKeepsLaterLines`.
