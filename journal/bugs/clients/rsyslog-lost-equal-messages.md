# rsyslog kept a quarter of a burst of equal messages

**Found by** an independent tester (a model), on clients. With the documented action and no fault, under 5,000 of 20,000 messages were stored.

**Cause.** `imtcp` gives one time to all messages of a read. Consecutive bulk requests were therefore equal, and were taken for resends.

**Fix.** The documented action sends an `_id` for each message, which is exact. For rsyslog without IDs, a body that the same connection has already acknowledged gets a new
idempotency key, since rsyslog never resends after a complete response. Other bodies get none, so a resend on a new connection is still stored once. The rule needs rsyslog's headers and none
of an HTTP proxy. Other clients, and Loki and OTLP pushes, are unchanged: they may resend at any time.

**Cost.** A hash of each body of rsyslog, and up to 2 KiB for each of its connections.

**What remains without IDs.** Each row has two histories with the same bytes on the same connections, so both are under [Limits](../../../docs/guarantees.md#limits).

| The node sees | First history | Second history | Choice |
| --- | --- | --- | --- |
| `X` acknowledged, then `X` on a new connection | The response was lost | rsyslog reconnected, and has new messages | One, or every resend would repeat |
| `X` acknowledged, then `X` on the connection of a proxy | The client timed out, and the proxy reused its connection | New messages | One if the proxy names itself. Otherwise two: a duplicate is better than a loss |

Two different requests that each have exactly one of a read's equal messages also share it, by the rule for fine clocks. A key on every request would prevent that, but would repeat
each line that rsyslog resends in another batch. On a direct connection, a hash of each acknowledged line would decide it, so this case is a known issue:
`TestEqualMessagesInDifferentRequestsOfRsyslogAreBothStored` is expected to fail.

**Tests.** `TestEqualRequestsOfRsyslogAreNewEventsOnlyAfterTheirAcknowledgement`, and `TestRsyslogDeliversABurstOfEqualMessages` with the real program.
