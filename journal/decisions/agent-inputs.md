# Inputs at the agents' defaults

Four of Fluent Bit's five outputs got 404 or 405 in an operator's trial. Ringlog now accepts OTLP at `/v1/logs` and over gRPC,
Elasticsearch bulk, Splunk HEC and NDJSON. Each is a `push.Format`, so admission, forwarding, memory and limits are those of a Loki push.

## gRPC

grpc-go would read and decompress a message before any handler runs, outside the memory budget. One unary method is a prefix of five
bytes and a trailer, so it is an HTTP/2 handler. An earlier prototype acknowledged a call with two messages and dropped the second,
and its errors appeared as 200 in the metrics, which the push alert reads. Both are fixed. A gRPC call has no `Content-Length`, so it is never held
for a batch of small pushes.

Errors were first sent in gRPC's headers-only form, and passed tests with a response recorder. With a node killed and restarted, the real
Collector then delivered 60,900 of 150,000 lines: the server flushes each response without a tenant, so the starting node's headers did not
end the stream, and the client reported `INTERNAL`, which it never retries. Errors are now trailers.

## What an event becomes

Splitting an event into a message and metadata needs each agent's name for the message, and puts every field into the series of
a metric query. The source text as the line needs no configuration or copy, and loses nothing. Labels are opt-in through the URL.

Fields such as `time` and `date` are often durations or business data. Rejecting such events would lose them, so only
`@timestamp` and a named field are strict. For rsyslog, `timegenerated` was preferred to `timereported`, which often has whole seconds:
with one document in each request, equal messages within a second would be taken for a resend.

Resuming after a syntax error at the next line is quadratic if the scanner may run past line ends (each line opens an object). The first
version chose from the body's start whether to confine the scanner to lines. For `{"a":` and a line break it chose wrongly, and stored an inner object.
Now the body is read as one sequence. Only after a syntax error is it read again by lines, each accepted or rejected whole.

Rejecting every such body is simpler, but loses a batch for one line of text. A nested value always follows `:`, `[` or `,`, and precedes
`,`, `]` or `}`, so a valid line with such a neighbor rejects the push, and other lines are events. The cost is that text which ends
in a colon rejects the push too.

The bulk decoder skipped blank lines, so two blank documents shifted the pairs. The line after an action is now its document, even
if it is blank. Two missing lines shift them too, so an action line in that position rejects the request.

## `_id`

| Option | Result |
| --- | --- |
| Ignore it | Agents resend only the failed items, or rebatch. With millisecond timestamps, those are stored twice |
| Its hash as the origin | No visible metadata, but entries are ordered by origin, so lines within a millisecond are shuffled |
| Metadata, and origin 0 (chosen) | Keeps the order, is searchable, and changes no stored format. It costs the ID's bytes |

Origins must agree among equal timestamps to keep their order, so IDs count only if the whole push has them.

An ID without a timestamp is refused; at first it was stored again on each resend. Identity includes the timestamp in every merge and query, so deduplication would need a
replicated index of IDs on the write path. Rounding the arrival time would falsify times and still miss some resends.
A cache on the node misses each resend through another node. rsyslog and Telegraf are unaffected in the integration test, and Fluent Bit's
`Generate_ID` is off by default. The defaults of other agents were not checked.

## Real agents

Telegraf installs its template even if it exists, and asks for the
version at `/`, where the web page is. rsyslog uses libcurl's negotiation, so a 401 offers Basic. The Collector's Splunk exporter could not be
built, because the module proxy refused three of its dependencies; Telegraf's HTTP output sends the HEC events in CI. Fluent Bit, Filebeat, Logstash and Vector were not run.

Under a rate limit, rsyslog 8.2302 delivered 28,927 of 100,000 lines, since it treats every complete response as final. Items with status 429
would need its option `retryfailures`, and a decoded push. It does retry a transport error, so a retryable error to a request with its headers declares one byte more
than it sends. That keeps the status for the metrics, unlike a reset. All 100,000 lines then arrived once.

## Cost

CPU microseconds per line of three nodes, in three alternating runs on six shared cores, with data on tmpfs. Lines are 270 bytes of JSON.

| Format | 10 lines a push | 4,000 lines a push |
| --- | --- | --- |
| Loki JSON | 27.3–28.7 | 2.19–2.69 |
| NDJSON | 31.3 | 3.37–3.69 |
| Bulk | 33.3–35.3 | 3.38–3.56 |
| HEC | 30.7–34.0 | 3.62–3.88 |
| OTLP protobuf | 28.0–32.0 | 1.62–2.00 |
| gRPC | 38.7–48.7 | 2.12–2.25 |

The gap of the JSON events is open and not profiled. The likely cause is that `jsonScanner.skipValue` unescapes every string and calls
`json.Valid` for every number, where Loki JSON reads one string for each line.
