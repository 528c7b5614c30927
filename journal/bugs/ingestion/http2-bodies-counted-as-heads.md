# HTTP/2 pushes lost their connections to the budget for request heads

**Found by** an independent tester (a model), who checked the fix of [unbounded request heads](../memory/request-heads-exceeded-memory.md). No release had the bug.

**How it showed.** 20 HTTP/2 clients sent 20 pushes of 100 kB each to a node of 256 MiB. After a pause of 0.3 s, up to 300 of 4,000
pushes ended in a reset, with no status.

**Cause.** A connection counts what it reads as a head until a handler claims it. HTTP/2 reads up to 64 KiB of each stream's body
before the handler runs. That exceeded the budget, and the node closed connections at once.

**Fix.** Over the budget, a connection with a large charge stops reading, which bounds the memory as well. Handlers then claim their
bodies. Only a charge that outlasts a second of such waiting closes its connection. The frames cannot be told apart instead,
because the counter is below TLS.

**Test.** `TestHTTP2BodiesThatPrecedeTheirHandlersKeepTheirConnections`.

**Cost.** While unfinished heads fill the budget, a request with a head over 4 KiB waits up to a second.
