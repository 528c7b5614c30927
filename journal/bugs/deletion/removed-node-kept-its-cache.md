# A removed node still had the lines in its cache at `processed`

**Found by** an independent tester (a model), who searched all disks after each request while nodes were removed. In 2 of 84 requests, such a node had the lines
at `processed`, and not 8 s later.

**Cause.** A pass called only the nodes that are expected to run. A removed node that still ran erased its disk once it had read the result in the settings.

**Fix.** Before it marks a request as processed, the pass erases the WAL and the cache of each removed node that responds.

**Test.** `TestRemovedNodeErasesItsDiskBeforeARequestIsProcessed`.

**Cost.** A pass calls the addresses of the removed nodes in the ring, and waits up to 5 s for them. One that is stopped or slower erases its disk when it learns
of the pass, like a replaced node.
