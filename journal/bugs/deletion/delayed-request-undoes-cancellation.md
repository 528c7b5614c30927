# A delayed delete request undoes a cancellation (open)

**Found by** an independent tester (a model), on the operator's tools. A request waited at a paused node while its repetition was stored and
canceled. The node then stored it under a new ID, and the lines were erased.

**Cause.** Without `X-Ringlog-Settings-Version`, the base version is taken when the node reads the request.

**Not fixed.** That request equals an intended new one. Requiring the header, or refusing a canceled request's parameters, would break Loki clients.

**Test.** `TestDelayedDeleteRequestDoesNotUndoACancellation`, expected to fail.
