# Hourly totals in roll-ups

**Problem.** The largest production tenant has 1.7 million objects in 30 days. A level histogram or a volume read each, and got
status 400 beyond about 19 days, because the list of objects did not fit in memory.

| Option | Result |
| --- | --- |
| Whole pages in the base, with the overlay probed against them | Not built: a probe needs the objects of its hours, and a replan must track pages |
| Divide the time range into parts with their own snapshots | Chosen. All copies of an entry have one timestamp. The same loop reads an oversized listing in parts |
| Totals in every checked object | Not built: each round would decode sizes, and each commit would write a larger root |
| Totals only in joined objects | Chosen. Rounds and publications compute nothing |
| Totals in a page only if all its objects have them | Rejected by reading: each day keeps a small merged run, so no interior page would have any. A page's roll-up lists such objects instead |
| Interior roll-ups only if all objects are sealed | Replaced for the same reason. An age of 24 hours now suffices |
| At most 4 KiB of totals in an object | Failed in the benchmark: objects with over 100 services exceeded it and had to be scanned. It is now 8 KiB |

A metric's window includes its end and a volume's interval its start, so the first nanosecond of each hour has its own total.

## Measurements

`BenchmarkColdProductionMonth` commits 1,728,030 synthetic objects of 400 services, grouped by `compact.PlanJoins`, and one real late
object a day. Each request to the in-memory bucket takes 35 ms. Means of three cold queries, on a loaded 32-core machine:

| 30 days in steps of an hour | Time | Requests |
| --- | --- | --- |
| Level histogram | 367 ms | 196 |
| Volume by service | 681 ms | 196 |
| Values of `namespace` | 337 ms | 339 |

It has no retention and no unjoined data. A real query also scans its unjoined last hour, and the hour that the retention cuts: by
arithmetic 2,400 objects, which alone exceeds the target of 1,000 requests.

The totals of 500,000 entries take a join 2.9 ms, beside 39 ms for its summary. Leaves with joined objects cost more. One run of building,
encoding and decoding a leaf of 1,500 objects, which one commit in 129 objects does, and each join:

| Services in an object | Before | 300 objects unjoined | All joined |
| --- | --- | --- | --- |
| 3 | 7 to 9 ms, 0.57 MB | 7 ms, 0.69 MB | 18 ms, 0.73 MB |
| 40 | 12 to 13 ms, 1.2 MB | 18 ms, 2.2 MB | 44 ms, 2.4 MB |

`TestTotalsOfRollupsEqualTheScan` failed for each of six removed conditions of `internal/query/plan/rollup_totals.go`.

## Limits

- Totals have only the service and the level. A selector or a grouping with another label that the streams have scans.
- A record or an unchecked object makes all hours of its time range scan. So does a deletion, even after its purge.
- A listing is divided only after it was counted up to the limit, which reads its pages twice.
