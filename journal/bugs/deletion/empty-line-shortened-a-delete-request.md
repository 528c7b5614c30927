# An empty line after a POST shortened a later delete request

**Found by** an independent tester (a model), on restores and deletions. A client sent an extra CRLF after a body, as RFC 9112 tolerates. Its next delete request on that
connection got 204 with the time of the CRLF as its default `end`, so 10 of 10 lines that were acknowledged in between stayed.

**Cause.** A request was dated by the first byte since the last response. That had been harmless until the arrival became the default `end`.

**Fix.** Input that has only CR and LF does not begin a request.

**Cost.** None.

**Test.** `TestRequestDoesNotArriveWithAPrecedingEmptyLine`.
