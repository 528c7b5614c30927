# Ingestion rules, the daily limit and otlp_config

A user who had found the cause of a burst could not stop it, and a card number was stored unchanged. Commits e1e371af and 821f6456 add the limits that
[the guide](../../docs/ingestion-rules.md) describes.

## Where rules apply

Rules run on the decoded batch, after the identities are assigned. In `addEntry`, a drop would change the content hash and the clock resolution of the other entries, so
each change of a rule would repeat the lines of a resend. After the decoder, one hook covers every format and the stored rejected documents. Two things happen inside the decoder and needed more:

- Truncation can split a match, whose start then matches nothing. `Limits.AdjustTruncation` moves the cut before the match.
- Errors quote 20 to 200 escaped bytes of the body, from any offset. A pattern cannot find a secret in those, so all quotations are removed.

The example pattern `[0-9]{16}` matches the `observed_timestamp` of every OTLP record, and some trace IDs, so those fields are exempt.

## Identity

Two lines that differ only in redacted text must both survive, and a resend must not, so the identity has to depend on the secret. These options were compared by reasoning:

| Option | Result |
| --- | --- |
| Hash the redacted push | Two pushes of one second that differ only in a card number are one. Loses lines |
| Keep the hash of the original | Best for resends. But `identities=true` and exports return the origin, and a card number has about 10^10 candidates: minutes of XXH3 for any reader |
| Keep 16 bits of it | Among 100 such pushes in one second, two collide with a probability of 7% |
| Encrypt the hash (chosen) | No loss and no leak to tenants. If only one of two attempts has text to redact, the entries with a content hash are stored twice |

The leak would last and affect every push, whereas the repetition needs a resend across a change of the rules. The first key came from the cluster's ID, which was wrong:
`/drilldown-limits` returns it to every reader. The key now comes from a random member of the settings' root.

The digest of a redacted entry is its `Occurrence`, not its `Origin`, which would reorder the lines of a stack trace. It has 31 bits, and collisions within a push are resolved.
It costs about 5 bytes for each redacted line: 180,000 synthetic ones took 1.1 MiB, and 300,000 without rules 110 KiB.

## Speed of a redaction

`regexp.ReplaceAll` cannot yield, and is quadratic for `a.*b|a`. The first version searched match by match with the interruptible functions of `textsearch`. The second searches only
in runs of the bytes that the pattern can consume. In µs for each line, with about 0.42 for the decoding, from `BenchmarkDecodePush` in one sitting:

| Pattern | Whole line | Runs of the alphabet |
| --- | --- | --- |
| Card numbers, in 5% of the lines | 1.42–1.49 | 0.44–0.49 |
| An address in every line | 8.9–9.6 | 1.7–2.3 |
| The same with `\b` | 12.8–13.4 | 2.3–2.7 |

Without rules, `BenchmarkDecode` of package `push` showed no difference beyond its noise, in three alternating runs before and after: 285–352 and 303–311 µs for `json/6x100`,
and 560–604 and 508–640 µs for OTLP with 10 attributes. The distributor adds a few comparisons for each push.

## Isolation

Three nodes got open-loop pushes of 100 lines for 12 s: 10 a second with lines of 3,000 `a` from a tenant with the pattern `(a.*b|a)+?`, which never finishes, 20 a second from a tenant
within its baseline, and 15 a second from one at 7.5 times its own. No push of the other two failed. The latency of the second in ms, in three runs:

| Nodes | Without the rule: median; p99 | With it |
| --- | --- | --- |
| `GOMAXPROCS=1` each, on 13 cores that other work also used | 7–8; 19–22 | 14–16; 60–70 |
| All on one core | 7–8; 23 | 48–56; 98–128 |

So a costly rule does delay others by some time slices on each hop, when it saturates every node. Three unrelated busy loops on the one core gave only 16; 42.

The separate window of 821f6456 was meant to keep latencies of 4 s from shrinking the window of other bursts. That guess was not confirmed: at three rates of the bursting tenant, its
latency was the same without that window, apart from one run with a p99 of 477 ms. The fast pushes made the shared window grow instead, until it admitted every costly push. The window stays because it bounds
those: at 100 bursting pushes a second, 116 of 200 got a 429 that names the cause, where all 200 had run for 4 s and got 503.

## The daily limit

The usage's ingested bytes lag by up to 30 minutes, and its counters by up to 80 s, which is 3 GB at ten times the default baseline. The lease of the rate limit has an array encoding and no
durable state. So package `dailylimit` has its own report to the same coordinator, and uses the counters only to recover after a restart. Only tenants with the limit are counted, so others cause no PUT.
