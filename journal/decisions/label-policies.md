# Label policies: added matchers, and a deletion for the rest

## The problem

Every read token saw its whole tenant, and `X-Prom-Label-Policy` was ignored: with a policy for one service, a query for another
returned its lines. A policy is a union of selectors. It must hold in about 15 endpoints, and in every shortcut that answers without
a scan: label indexes, summaries, roll-ups, cached aggregates and cached matches.

## Options

| Option | Result |
| --- | --- |
| Filter the results at the coordinator | Not built. Limits, counts and aggregates are computed before that, so they would be wrong or leak. |
| Add a label filter such as `\| team="red"` | Not built. It also sees structured metadata, so a line could permit itself in a stream that lacks the label. The end-to-end test has such lines. |
| A matcher type for unions | Not built. About ten functions read a matcher's name and value to use an index or a summary, and each would need a case. |
| Only a deletion of all other streams | Correct for every policy, since all shortcuts already yield to deletions. But it disables them: see the last column below. |
| **Matchers, and that deletion only for a general union** | Chosen, in `1b94bc4f`. |

`labelpolicy.Compile` takes the matchers that all selectors share, and unites the values of a label that each requires. If that selector is
exact, nothing else is needed. The query's canonical text then has the matchers, so every cache key and cursor differs by itself.

Milliseconds on one core, for 5 million lines in 1,000 streams of 10 teams; three alternating runs, each the median of 7:

| Query | One team, written | One team, token | Two teams, written | Two teams, token | Two teams, by the deletion |
| --- | --- | --- | --- | --- | --- |
| Newest 100 lines | 4.5, 5.5, 3.3 | 4.7, 6.1, 3.5 | 6.4, 7.4, 4.3 | 6.4, 6.8, 4.4 | 10, 10, 8.8 |
| Rare text | 84, 54, 59 | 73, 55, 88 | 68, 63, 102 | 63, 97, 101 | 100, 97, 138 |
| Count by service | 15, 11, 9.4 | 17, 11, 11 | 26, 17, 17 | 23, 20, 26 | 43, 33, 32 |
| Count of a text | 13, 13, 11 | 12, 13, 11 | 35, 29, 30 | 44, 31, 31 | 97, 110, 114 |
| Values of a label | 7.1, 6.7, 7.8 | 6.4, 6.8, 7.7 | 7.1, 7.4, 8.3 | 6.1, 8.2, 8.3 | 44, 51, 48 |
| Volume | 31, 25, 31 | 28, 22, 28 | 31, 29, 37 | 27, 23, 32 | 71, 54, 70 |

The deletion costs 1.3 to 7 times as much. Over weeks, where roll-ups answer, the factor is probably larger; that was not measured.

## How the policy travels

Authorization prepends the form parameter `label_policy`. A context value would be lost when a query is forwarded to another node, and
absent from the key by which equal queries are shared; both would fail open. The form is in both. Rewriting the parameter `query`
itself was the first idea, but volumes group by the selector's label names, and `format_query` returns the text. For a like reason,
`absent_over_time` gets the added equalities as regular expressions, since it returns equalities as labels.

## Statistics

A block that cannot have a searched word is skipped, so the scanned bytes can show whether a hidden stream of the same block has that word. This was
found by reading the code, after the comparison test had passed: it omits `stats`. Restricted responses now report no scan. The duration remains a weaker signal.

## What is refused

Rules, alerts, usage and delete requests belong to the whole tenant, so they answer 403. Showing a team the rules and delete requests whose selectors lie within
its policy needs no stored field, but is unsafe: a rule keeps its alerts when an edit narrows its expression, and a processed request loses its query.
Rules therefore need an owner and a policy for each group, in the stored format.
Restricting pushes would need the policy in each forwarded body, and a partial rejection that agents drop.
So a token with a selector cannot push. The header is ignored on pushes, as Grafana documents for its own label policies: a gateway sends it with every
request of a user, and a 403 would lose lines.

A header that names only other tenants gets 403, although the tenant could count as unrestricted. A misspelling would otherwise leak.
