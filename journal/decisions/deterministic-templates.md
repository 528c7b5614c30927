# Templates read no clock

## Problem

A metric query adds all copies of an entry, evaluates the duplicates again in a later round trip, and subtracts them. Each call of
`now` read the worker's clock, so the two evaluations differed. With 1,000 lines pushed twice, a tester got counts of up to 2,000, and
500 for a count grouped by age. An earlier fix had covered only log queries, because a pipeline without a time silently read the clock.
By reading, the lookup of a backward query's ties had no time either.

## Options

| Option | Result |
| --- | --- |
| One more field in the metric task | It leaves the default that caused both omissions. |
| The time in the header of every task | A cache that is keyed by the query's text would still mix times. |
| An argument of `logql.Parse` | The API parses a query before it knows the time of a paging cursor, and a tail needs many times. |
| `logql.Canonical`: the text with the time | Chosen. It is all that a worker can compile, and it is the key of the match cache. |

The time is 0 in the canonical form of a query without `now`, so dashboards keep their cache hits. Without a time, `now` is a
template error. A lint rule forbids `time.Now`, `time.Local` and `rand` under `internal/logql`. Statistics and volume take only
selectors, and detected fields run a log query.

A live tail has a new time for each read and each batch of entries. One time for its whole life would make `now` useless for showing lag.

## Other differences between evaluations

| Template | Cause | Now |
| --- | --- | --- |
| `__timestamp__.Local`, `toDateInZone` with `localtime` | The node's time zone | UTC |
| `printf "%d"` of a time with a zone | The address of its `time.Location` | The time is formatted as its text |
| `printf "%p" .` | The address of a map | An error |

`range` and `print` sort the keys of a map, and conversions of large floats to integers were already checked. One difference remains:
`time.LoadLocation` prefers the host's zone database to the embedded one, so hosts with different releases of it can disagree about a
zone whose rules have changed. The standard library has no way to use only the embedded one.
