# A delayed delete request undid a cancellation

**Found by** an independent tester (a model), on the operator's tools. A request waited at a paused node while its repetition was stored and
canceled. The node then stored it under a new ID, and the lines were erased.

**Cause.** Without `X-Ringlog-Settings-Version`, the base version is taken when the node reads the request. The request then has the same
bytes as an intended new one.

**Fix.** A cancellation records a hash of the request's parameters. An equal request without a base version gets 307 to a URL that has one.
Only a client that still waits follows it. A refusal was rejected: a Loki client could never file that request again.

**Cost.** To file a canceled request again, a client must follow redirects (`curl -L`), and a node of the previous release answers the redirect with 400.

**Remains.** An attempt is not recognized after over 64 later cancellations in its page of the settings, after a repair of the settings, or if a
node of the previous release serves it or the cancellation.

**Tests.** `TestDelayedDeleteRequestDoesNotUndoACancellation`, `TestCanceledRequestIsRecognizedAfterTheEvictionOfOtherChanges`.
