# A client's keepalive closed its tail

**Symptom.** A text message from the client closed the connection with the code 1008.

**Cause.** The server used the WebSocket library's `CloseRead`, which treats every data message as a policy violation.

**Fix.** The server reads and discards messages of up to 32 KiB, at most 1,000 a second, since no scheduler charges that work.

**Test.** `TestTail/client-messages`.
