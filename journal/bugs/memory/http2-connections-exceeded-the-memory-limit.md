# Idle HTTP/2 connections took a node over its memory limit

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** 2,000 agents with an HTTPS connection each, below the limit of 2,048, took a node of 256 MiB to 351 MiB.

**Cause.** net/http keeps a buffer for the largest frame of each connection, which could have 64 KiB. The memory of connections
was counted nowhere, so the cache did not shrink for it.

**Fix.** A frame has at most 16 KiB, and each connection displaces the cache by its measured size. The same load now peaks at 238
MiB. What remains is open: crypto/tls keeps 37 KiB for each connection, so at the connection limit they take three quarters of the
memory limit, and reservations do not yield to them. Closing idle connections earlier would not help against agents that push each
second, and fewer connections would lower a documented limit.

**Tests.** `TestHTTP2ClientsMustSendSmallFrames` and `TestOpenConnectionsDisplaceTheCache`.
`TestEncryptedConnectionsFitBesideTheMemoryBudget` is expected to fail.

**Cost.** A node with many connections has a smaller cache.
