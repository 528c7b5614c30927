# A node without CPU time closed the connections of active clients

**Found by** a developer (a model), who ran the tests with random delays at each lock.

**How it showed.** A client of `TestActiveClientsBeyondTheLimitAreServedBesideWebSockets` got EOF. With 200 test processes on 4
cores, 135 of 2,000 runs failed.

**Cause.** At the connection limit, a node closes connections once most have kept it waiting for 50 ms. It spared those with
unread data, but not those whose request it had read and had not yet passed to a handler. The test had a fault too: its 32 clients
connected at once, and most of them could get no CPU for 50 ms before they sent their requests.

**Fix.** A connection counts as stalled only while the node reads from it or writes to it. In the test, each client sends its
request before the next connects.

**Second fix.** Under the same load, 20 of 2,000 runs still failed. Three intervals of the server counted as the client's:

| Interval | Fix |
| --- | --- |
| From a read's system call to its return | On Linux, the kernel's count of received bytes is compared with what reads have returned. |
| From a handler's end to its response, in which `net/http` reads to notice a disconnection | After a wholly read HTTP/1 request, only a blocked write is a stall until the connection is idle. |
| From the measurement of a stall to the eviction | The stall is measured again. |

With 200 test processes on 4 cores, none of 6,000 runs then failed, against 9 of 4,000 before.

**Cost.** One system call for each candidate of an eviction.

**Tests.** `TestClientWhoseRequestAwaitsItsHandlerIsNotStalled`, `TestClientWhoseRequestIsInsideAReadIsNotStalled`,
`TestClientWhoseResponseIsNotWrittenYetIsNotStalled` and `TestStallThatHasEndedSinceItsMeasurementIsNoReasonToEvict`.
