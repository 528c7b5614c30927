# Finding the cause of a burst on the web page

A review of 7bdf6f3e (by a model) could not find which service or message had grown without writing LogQL, and found no trace ID in metadata.
All times below are from one core, with the input of docs/web.md.

## The sample of patterns

The sample was the newest 500 lines of each tenth of the range. A burst of 5,400 lines in 30 s, beside 16,800 steady lines, got 3,888, 1,037, 0, 0, 0 and 2,430 in six shifted ranges.

| Option | Result |
| --- | --- |
| Every nth line, by a hash | Not built: it reads the whole range |
| 32 slices of equal line counts, with one run at a random position in each. Steps with the lines of over two slices are counted again in 50 parts | Over 200 simulated positions of the burst: mean error −1.4%, RMS 6.5%, worst 16% |
| Also count again the steps whose rate exceeds a neighbor's, which are the edges of a burst | +0.1%, 5.6%, 16%. Chosen |

A request took 363–389 ms with the second option, and 255–485 ms before (four alternating runs). It makes 32 to 64 log queries in sequence instead of 10, so it will
be slower on a large cluster, where it was not measured. The remaining error is that of the two slices at the edges of the burst, whose runs are inside it or not.

**Wrong guess.** The random positions were first seeded with the total count and the number of bins. Shifted ranges then drew the same positions, and the real cluster
gave 4,585 to 5,260 in all six ranges, a simulated mean error of −6%. The seed now depends on every bin.

The page compares two requests, one for each period. One request over both would share the patterns, but the burst would take the preceding period's part of the sample.
On steady traffic, a rare pattern showed +73%, so a change within three standard errors is gray.

## An ID in metadata

| Option | Result |
| --- | --- |
| A LogQL stage for "the line or any metadata" | The best end state, since the ID sketches already cover both. Not built: it changes the column plan and needs a cluster version |
| One template over all labels | Complete, but 0.8 s for 235,000 lines on three nodes with free cores (`{{.}}`), or 2.1 s (`{{range .}}`). Used only in small ranges, or on request |
| Merge two result lists in the page | Not built: paging, the histogram, patterns, downloads and Live would each need the merge |
| Look up a few names by equality, then build one query from the names and streams that were found | Chosen. Sketches answer each lookup |

## Top values

They are exact counts, made when a field is expanded. `request_id`, which is unique, took 18 to 21 s on free cores, so fields with many values now ask first.

## One response for the page

The modules are joined at run time, by two regular expressions, and permitted by their hash. URLs with a release name would still reach a node that lacks them.
esbuild would need a generated file in the repository, or a bundler in the server, for two forms of statement.

## Long lines

A closed row now has the first 2,000 characters, of which it shows four lines. A page of 200 lines of 100 KB took 7.0–8.6 s, and takes 2.2–2.6 s (three alternating runs).
