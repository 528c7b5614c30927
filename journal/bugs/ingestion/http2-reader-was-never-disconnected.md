# A stalled HTTP/2 reader was never disconnected

**Found by** an independent tester (a model), on clients.

**How it showed.** While `curl ... | less` held a result of 148 MB over HTTPS, another tenant's queries got 504, also after the 2-minute limit.

**Cause.** Both limits on readers set a write deadline. On HTTP/2, that only queues a reset of the stream behind the blocked TCP write.

**Fix.** After the deadline, the node closes a connection on which one write has been blocked for half a second. Any other HTTP/2
connection is closed when it accepts no byte for 2 minutes.

**Test.** `TestSuspendedHTTP2ReaderLosesItsResultWhenAnotherTenantWaits` in `internal/api`.

**Cost.** The other streams of that connection, which are blocked too, end with it.
