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

The same holds for a single message with a fine timestamp that equals one of another connection.

**A second fix.** Two different requests that each had exactly one of a read's equal messages shared it, by the rule for fine clocks. A key on every request would repeat each line that rsyslog
resends in another batch. A direct connection now remembers a hash of its last 256 acknowledged entries without a content hash. An entry that equals one of those gets the hash of its body
as the origin. The other entries keep theirs. If that request is resent on a new connection, the entry counts as a resend of the earlier message, so the count stays right if the first attempt was stored.

It costs 2 KiB more for each connection. The receiving node no longer forwards a request of rsyslog without IDs, since it needs the decoded entries. Equal messages are still merged
if 256 other such entries lie between them, or if the request is compressed or has an action with an `_id`.

**Its review.** Another tester (a model) showed that a field `_id` in any document turned the second fix off. Only action lines count now (`TestOnlyAnActionLineGivesAnEntryAnID`).
The tester also showed that a request of over 256 messages leaves those with the newest timestamps in memory, not its last ones. That is unchanged, since the decoded runs do not have
the order of the request, and the manual now says so. It needs a batch above rsyslog's default size. A document that begins like an action still counts as one: a third tester (a model) got 213 of 440 such messages.
`TestDocumentThatBeginsLikeAnActionGivesNoID` is expected to fail.

**Tests.** `TestEqualRequestsOfRsyslogAreNewEventsOnlyAfterTheirAcknowledgement`, `TestEqualMessagesInDifferentRequestsOfRsyslogAreBothStored`, and `TestRsyslogDeliversABurstOfEqualMessages` with the real program.

**Later replaced** by [keeping both requests](../../decisions/elasticsearch-document-identity.md), which deleted both fixes and their tests.
