# Onboarding, query control and the audit log

## The problem

Each change of the settings was its own conditional PUT of one root, after a dozen other requests in sequence, and nodes made each other retry.
30,000 tenants would have taken 3.5 hours.

## Single calls

`experiments/onboarding` for 5 s: 24 clients in a closed loop on random nodes, two calls for each tenant, and 100 pushes a second of another tenant.
Three nodes, a 20 ms bucket and the driver shared four cores of a busy machine. Each row adds to the one before. One figure is one run.

| Change | Existing tenants | Calls a second | Push p99 in ms |
| --- | --- | --- | --- |
| 935cc03 | 0 | 5.5, 5.8, 5.2 | 13, 11, 11 |
| Group commits on one node; cleanup in the background | 0 | 78 | 8 |
| The same | 30,000 | 38 | 448 |
| Decode only changed lines; one marker read less; small rings copy from the announcer | 30,000 | 84 | 176, with the load of the bulk tokens |
| Encode only changed lines | 30,000 | 79 | 28 |
| Changes join a group during its read of the root | 30,000 | **110, 102, 105** | 52, 32, 42 |
| The same, 100 clients | 30,000 | 308 | 116 |
| That, with a longer retention | 30,000 | 155 | 54 |
| 24 clients on six nodes | 30,000 | 79 | 78 |
| New small tenants share a ring change | 30,000 | 90, 83, 92 | 64, 43, 75 |
| The same, 100 clients | 30,000 | 246 | 160 |

A call takes about 0.2 s, so the rate follows the number of clients. The confirmation by quorum is unchanged; the committing node makes it once for a group.

Wrong guess: that group commits would do. A group touches most of the 64 pages, so each node decoded up to 7 MB for each commit, and its pushes
waited for that. A page of recent changes would avoid even the copying, but repair, backup and transfer would all have to merge it. Lines within
the same JSON need no new format.

A plain retry after a failed forwarding can lose data: a paused node wakes up, and applies `retention=1d` after the operator has set `90d`. Comparing
the old value fails on that very sequence. At first the sender committed a higher `forwarding_epoch`; [base versions](order-of-settings-changes.md) replaced that.

A pending fence of two tenants covered all, which rewrites every manifest. Groups made that the usual case, so it is now a list.

## Bulk

| 30,000 tenants | `tenant apply` | `token create --tenants-from` |
| --- | --- | --- |
| With baselines, three nodes | 0.9 to 1.1 s | 1.1 to 1.3 s |
| Also `7d` or `90d`, without `--confirm`, six nodes | 20 and 22 s | 1.3 and 1.6 s |

A shorter retention takes one search for each tenant, and a longer one a read of its manifest. Nodes decode a bulk change whole, which delayed
other tenants' pushes once, by 0.2 to 0.7 s. With `--memory-limit 256MiB` that was 1.3 s, and a node peaked at 215 MiB (2.1 s and 273 MiB
before small tenants shared a ring change).

## Query limits

The concurrency limit is a lease at the tenant's owner, like the adaptive windows. It asks first and waits for the release, since a client with the
limit 1 would otherwise refuse itself. Bytes count when a task returns: an estimate from the plan would refuse log queries that stop early.

## The audit log

Writing an entry before the response would make repairs and cancellations depend on the bucket, and add a round trip to each call. So the node's log
gets it at once, and the bucket a second later. A tenant's entries have only the route, since the text of a delete request must stay erasable.
