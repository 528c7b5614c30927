# Lists in filters, and operators inside a sum

**Problem.** Dashboards and scripts write lists of values, and the cost of a query depended on their length and their form. A count with 64 IDs took
14 ms, and one with 65 timed out. Two constants caused that: a clause had at most 64 literals, and an automaton at most 16,384 transitions. Past both,
package `regexp` ran 65 threads over each byte. Trying other forms found the same cliff in every kind of filter.

All figures are CPU milliseconds of three nodes on two cores, the middle one of three queries with different values. The data is 600,000 compacted JSON lines
(176 MB) with distinct metadata. A regular expression without literals takes 390 ms. The timeout was 10 s.

| Count with | 7bdf6f3e | Now | What changed it |
| --- | --- | --- | --- |
| 64 IDs in `\|~` | 14 | 8 | A sketch removes the absent literals |
| 65; 500; 1,900 | Timeouts | 7; 43; 137 | That, and no limit on a clause |
| 1,500 IDs joined by `or` | 16,000 | 88 | One clause for all operands |
| 500 in `(?i)(…)`; `trace_id":"(…)"`; `ID.*status…` | Timeout; 14,000; timeout | 43; 70; 208 | The same, and lazy states |
| 250 stages `!= "ID"` | 594 | 29 | They become one filter |
| 64 names with a common prefix; 1,900 | 663; 13,500 | 173; 229 | One pass over the rebuilt lines |
| 16 numbers; 64; 1,900 | 247; 873; timeout | 390; 597; 1,474 | The same. 16 are **slower**: four searches, and then the pass |
| `\| id=~"ID"`, metadata; `json` | 39; 47 | 4; 6 | It becomes an equality |
| `\| id=~"…"` with 2; 1,900 | 49; timeout | 4; 66 | A sorted list (54; 108), and a prefilter for all of its values |
| `id="a" or id="b"`, 1,200; 250 stages `id!="a"` | 11,800; 4,500 | 39; 93 | Adjacent terms become a list |
| 1,900 numeric equalities; `ip()` in the line; in a label | Timeouts | 64; 388; 193 | A map; sorted ranges |
| `{app=~"shop", pod=~".*"} \|~ ".*"` | 82 | 10 | It became `{app="shop"}`; now only with `(?s).*`, see below |
| `label_replace` inside `sum` | 9,400 | 40 | Pooling, below |
| `* 60`; `> 0`; `sum without`; `or vector(0)` inside `sum` | 12,900; 12,200; 3,900; 400 for memory | 64; 91; 11; 15 | Pooling |

## One pass for many literals

| 1,900 values, `BenchmarkList` | Hexadecimal IDs | Names with a common prefix | Numbers of 3 to 7 digits |
| --- | --- | --- | --- |
| `github.com/coregx/ahocorasick` v0.3.1: MB/s, and ms to compile | 34, 46 | 1,617, 3 | 95, 3 |
| Hashed windows and a binary search; compiling includes the parser | 2,040, 8 | 1,882, 5 | 79, 3 |

The library was the only maintained one available. Its table for the IDs has 60,000 states, each task would build it, and it cannot ignore case. The hashed windows
take 100 lines. Buckets of literals for each hash were rejected unmeasured: all names share their first windows, so one bucket would hold the list.

**A wrong guess.** Numbers seemed slow because one four-digit number shortened the window of all. A set for each length changed nothing (1,271 to 1,474 ms, within the noise):
the time is in the passes with a stride of one byte.

## An automaton of any size

States are now built when a text reaches them, in a cache that is cleared when full. Package `regexp` only finds groups. `status":500.{0,100}Firefox…` fell from 132 to 47 ms.
An expression whose reached states exceed the cache, as those of `[a-f]\w{20}0\W` do on hexadecimal IDs, stays slow: 6,000 ms against 8,500.

## Pooling

The coordinator inserts a `sum`, `min` or `max` under the operators that commute with the one above, and sends the new text. Workers therefore need no cluster version.
Deriving the grouping on each worker would have needed one.

`label_replace` must fail if it gives two samples equal labels. The inserted aggregation keeps the source and the target, so every real collision remains. But it can add one between
series that differed in a dropped label, so after that error the original query decides. Rewriting `pod` itself, on lines with distinct metadata, thus still takes 9,500 ms.
Dropping the error would be fast, but would change a documented result.

## `=~".*"`

It rejected a value with a line break, so it could not be omitted, and "All" in a dashboard lost the summaries and the roll-ups. 7f09cbd2 made it match every value.

**That was reverted.** Delete requests and retention rules are stored as text, so the upgrade changed what they select. A processed `| json | stack=~".*"` would
have hidden and then erased the entries with a multi-line `stack`, which its author had seen remain. A longer retention for `{pod!~".*"}` would have protected nothing.
Workers also parse the text, so a mixed cluster would have added counts of both meanings. And `.*` differed from `(.*)` and from `.+|`.
Only `(?s).*` and `(?s:.*)`, which always matched every value, are omitted now. The cost of a plain `.*` beside the equality was not measured again.

## Not done

- Patterns joined by `or` are tried one by one on the lines that have one of their literals.
