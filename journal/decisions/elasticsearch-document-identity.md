# Equal bulk requests are new events, unless they prove a resend

**Problem.** Telegraf with a coarse `precision` and rsyslog without IDs send equal requests for different events, and those were merged:
5,220 to 5,340 of 6,000 equal lines were stored. Three patches ([rsyslog](../bugs/clients/rsyslog-lost-equal-messages.md),
[Telegraf](../bugs/clients/telegraf-lost-repeated-lines.md)) inferred "new" from what a connection had acknowledged. Each failed behind a proxy,
after a reconnection, or beyond its 256 hashes.

| Option | Result |
| --- | --- |
| Remember more for each connection | A proxy still makes a resend and a new request the same bytes on the same connection |
| Every document without an `_id` is new | No loss, but each retry of an agent with a millisecond or nanosecond clock would repeat a batch that was stored once before |
| Keep "sub-millisecond digits identify a document" | rsyslog gives one microsecond timestamp to all messages of a read, so two requests can each have one of them |
| **New, unless an ID, a unique nanosecond timestamp, or two different fractional timestamps in an equal request prove a resend** | Chosen. It needs no state and no detection of the client |

Whole seconds prove nothing even if they differ: two senders without a host field can agree on them. The cost is that a document with a
microsecond timestamp is now repeated if it is resent alone or in another batch.

The origin of a new document is the nonce that the receiving node draws, so a forwarded attempt and its hedge agree. A node of 7bdf6f3e would
decode the request otherwise. Before cluster version 3, a new node therefore processes such requests itself, and decodes those that an old
node forwards by the old rule. NDJSON and Splunk keep the rule of a Loki push: no agent was seen to lose lines there.

**Rejected documents.** Telegraf retries a batch forever after `"errors":true`, so it got `false` although a line was dropped. Answering `true`
once would need state, and still end in a false report. A separate dead-letter stream would escape the delete requests and the retention of the
document's stream. So the document is kept in its own stream, with the metadata `ringlog_rejected`, and without text that has expired or is deleted.
