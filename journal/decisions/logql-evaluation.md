# Evaluating LogQL

Figures are from `go test -bench Query ./internal/logql`: 4,096 lines of about 330 bytes (JSON) or 280 bytes (logfmt), on
one core of an AMD EPYC. The machine was shared, with a load average near 70 on 32 cores, and each figure is one run.
Unchanged code varied by up to 30% between runs, so only the large ratios mean anything.

## Problem

A metric query is cut into cells by stream range and by time, and the cells finish in any order. A tenant may have 3M
streams with one entry each. The answer must not depend on the cut, a count must not hold a series for each stream, and
`[1d]` at a step of 1m must not add each entry to 1,440 windows.

## Panes

Time is cut at every window's start and end, which gives at most two panes for each step. An entry is added to one pane.
Windows are formed once, after the merge, with two running summaries, so each pane is merged a constant number of times.

- Considered and rejected: adding each entry to each of its windows (entries × range/step); panes of length gcd(range, step),
  which is 1 ns for an unlucky pair; subtracting panes that leave the window, which does not work for min, max or infinities.
- `[30d]` at a step of 1 ms would have 2.6 billion panes. Those between the last window's start and the first window's end
  are in every window, so they are collapsed into one.
- A quantile keeps all samples, sorts them once and counts ranks in a Fenwick tree. A sketch would be smaller, but not exact.

## Results that do not depend on the cut

Float addition is not associative, so a plain sum changes when compaction moves a cell boundary. Compensated summation makes
that rare but not impossible. A pane therefore holds a Shewchuk expansion, which is exact, and is rounded once. The variance is
n·Σx² − (Σx)² in the same arithmetic; that formula cancels badly with rounding, but not without. The tests compare sums bit for
bit with `big.Rat`, on values from 1e-9 to 1e19 and random cuts.

Ties of `first_over_time` and `last_over_time` go by stream key, and then by order within the stream. Arrival time would have
saved a copy of the key, but users cannot see it or predict it.

## Extracting only what is read

Stages are compiled from last to first, and each adds the labels that it reads to a *demand*. A parser gets the demand that
follows it. It skips other keys, and stops when it has all names, unless something reads `__error__`. A log query runs twice:
with an empty demand to filter, and with all labels for the entries that are returned.

The cases that make this hard are covered by a differential test against the same pipeline with the demand forced to
"everything": `x_extracted` needs `x`; `keep` may narrow the demand only if no parser follows; an error prevents a later one.

| Step | Query | Before, ns an entry | After |
| --- | --- | --- | --- |
| Test the line for `500` or `\u` before parsing | `json \| status="500"`, 10% match | 496 (`status >= 500`, which has no such test) | 144 |
| Skip keys by first byte, with a pane cursor | `logfmt \| unwrap`, summed | 745 | 438 |
| The same | `json \| status >= 500` | 516 | 496, within noise |
| Templates that only concatenate skip `text/template` | `line_format` | 3,931 (the same with one `lower`) | 478 |

The test before parsing cannot move into the block filter: the label may be a stream label or metadata, which that filter does
not see.

`sum by (status) (count_over_time(… | json …))` takes 720 ns, or 450 MB/s, and is the largest remaining gap. It must validate
the whole line, because an invalid one fails the query. The profile is flat over string scanning and white space. The next
step would be a vectorized structural index.

## Counts

The first version cached the series for each level and ran the rest per entry. The guess was 5 ns an entry; it took 46. Half of
that was a binary search for the pane, since the shortcut assumed that a series has no gaps. Now `Add` takes all entries of one
pane together, counts them by level, and runs the stages once for each level: **3.5 ns an entry** with 512 entries a stream.

With one entry a stream, a total takes 31 ns and the level histogram 57 ns. A label is found in the stream key by one vector
search and a count of separators, and the cached series stay valid while the needed labels equal those of the previous stream.
Grouping by a label that changes with every stream takes 316 ns, since it reruns the stages and a map lookup.

## Bounding the cost of a query's text

A length limit of 64 KiB seemed enough. It was not: 3,000 copies of `(?i)[\x{100}-\x{1E000}]` took **31 s** to compile, because
`regexp/syntax` folds a range one character at a time, and 20,000 copies of `\pL` allocated 768 MB. Measuring the parsed tree
comes too late for both, so their cost is now estimated from the text; they are refused in 3 ms and 19 ms. 4,000 templates in
one `label_format` allocated 231 MB, hence the limit of 256.

`text/template` has no work limit: `{{range 9000000000}}{{end}}` writes nothing, and `{{$a = __timestamp__.Format $a}}` grows
a string without calling any of our functions. Wrapping the functions is thus not enough. The parse tree is rewritten so that
every call and every loop iteration charges a budget.
