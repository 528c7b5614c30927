# An independent test of ingestion rules, cutoffs, the outbox and the cloud stores

Each test followed the user docs, on three or four real processes of one loaded machine, from commit 001ae0a1 on. The clouds were fake-gcs-server and Azurite.

## Found

| Bug | Cause | Fix |
| --- | --- | --- |
| `redact` with `\| json \| kind="pay"` stored a malformed line unchanged | The author took it that a failed parser passes a line. It does so only in a numeric filter whose label exists | Each label filter of a redaction gets `or __error__!=""` |
| `drop` removed lines that it could not parse, if any string of the query contained `__error__` | A search in the query's text | The syntax tree decides |
| A line break in `service_name` evaded every rule with `{}` | `.+` | `(?s).+` |
| A client's value of `ringlog_truncated` or `ringlog_rejected` was not redacted | An exemption by name | Only the decoder's own values are exempt |
| A label of `otlp_config` was lost after 512 attributes | Room was reserved only for the default labels | It is reserved for the configured ones too |
| A restore into another kind of store returned deleted lines, with status 0 | It treated an original that it had no credentials for as lost | It needs `--deletions-from` |
| No node evaluated a group during a bucket outage. In 45 s, three tenants lost 17 to 20 short alerts | Its owner had become a slow outlier, and dropped its state for a takeover that could not load | A slow owner keeps its groups until the bucket has been readable for 16 s |
| The same, if the outage began in a failback | See below | The node continues from the document that it last read |
| A backup to an Azure prefix with a backslash succeeded, and could not be listed | Azure stores a slash | The URL is refused |
| A preview with a large expansion got 500; a field named `json` had no values on the web page | | 400; parentheses |
| Each restored or moved cluster reports a possible loss, as at 7bdf6f3e | Its ring is a rebuilt one, and does not record why | A known issue |

**The failback** was a wrong guess for the loss on real processes, which followed a pause of the owner. A test of that guess in virtual time found a second bug, and only
the repeated run on real processes showed that the first remained. Both nodes replace each other's document until the standby's next assignment stops it. The first candidate may then be in its contention delay of 1 s,
and its load fails. In virtual time, the outages that began 4 to 5 s after the end of a pause were silent. A standby that stays until the other node has loaded would not
close that window: the other node has loaded, and only its next commit shows that the standby has written since. A load without a delay has no fallback, since its rules
may be outdated, so an outage that begins within its requests still delays the takeover.

## Not found

| Subject | Test |
| --- | --- |
| Redaction | A card number in lines, labels, metadata, truncated and rejected entries and malformed bodies of the Loki, OTLP, NDJSON, Elasticsearch and Splunk JSON inputs, then a search of all responses, disks and logs. A node that was paused while the rule was set, that restarted without the bucket, or that found a page missing. The preview under a label policy (403) |
| Counts and resends | The usage of 4,001 lines under three rules was exact. Resends through other nodes, and after a restore or a move, added no line |
| `max_bytes_per_day` | With each node killed in turn, 202 pushes of a limit of 200 were stored. A rolling restart then admitted 6 more, as documented |
| Retention | 1,584 pushes and 33 rounds of random policies, stream rules, resets and compactions on 8 tenants matched a model in all 264 checks. Cancel periods survived a backup, a delete request and a crash. Shortening, lengthening and imports in each phase of an upgrade, a rollback and a finalization beside 7bdf6f3e hid no line |
| The tests that 948d2d70 changed | Each tested a deleted mechanism, or that a longer retention shows stored lines below the cutoff, which the design gives up. `TestResetOfTheCutoffReturnsTheStoredLinesBeforeIt` shows that they stay stored |
| The outbox | 11 runs of 150 s with 6 tenants, 100 short alerts for each, and one kind of fault: kills, pauses, outages of the bucket or the receivers, crashes of all nodes, and an upgrade. Four had edits, and five a real Prometheus. No alert was lost or fired again, and no sample was missing or wrong. A pause at the end of an outage repeats up to 30 s, as documented |
| Stores | Backups and restores among the three kinds, with dots in tenant IDs and reserved characters in prefixes; killed moves; a paused emulator and a lost disk under pushes; credentials of the wrong kind |
| Web page | Services, field values and the usage with 31 unusual field names and 9 unusual values |

Not covered: protobuf and gRPC pushes under rules, a node that alone has lost the bucket, midnight under a daily limit, and a repair that loses a page with rules.
