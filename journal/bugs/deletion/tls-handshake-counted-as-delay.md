# Over HTTPS, a cancellation without a delay got 409

**Found by** an independent tester (a model), on the history of requests: 27 of 30 cancellations that were sent 5 ms after the handshake.

**Cause.** The arrival of an HTTP/1 request was the first data since the server's last write. In TLS 1.3, that is the end of the client's handshake.

**Fix.** With TLS, only the kernel's receive time and the start of the handler count.

**Cost.** With TLS, a head that arrives in several parts counts from its last one.

**Test.** `TestRequestDoesNotArriveWithItsTLSHandshake`.
