# A ping could disconnect a tail's client after 5 s instead of a minute

An independent reviewer (a model), on assumptions about libraries, read that the WebSocket library ends the write of a control frame after 5 s, whatever
the context allows, and then closes the connection. A client whose socket was full at a ping thus lost the minute that the documentation gives it.

**Fix.** A write that blocks for a second continues in the background, for up to a minute. Messages wait for earlier writes, so backpressure and memory are unchanged.

**Test.** `TestPingWaitsForAClientAsLongAsAMessage`.

**Cost.** One copy and one goroutine for each write.
