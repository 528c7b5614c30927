# A tail took a slow message for silence

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** Behind a relay of 32 KB/s, `ringlog tail` reconnected every 20 s after a burst, downloaded the same message
again, and printed no further line.

**Cause.** Only a whole message or a ping reset the silence timer. The relay buffered a message of 1 MiB ahead of the next ping.

**Fix.** Each read within a message resets the timer, as for a query.

**Tests.** `TestTailReceivesAMessageThatTakesMinutes`.
