# Queries over old data and over millions of series

All times are from a shared 32-core machine with a load average of 30 to 140.

## Millions of groups

**Problem.** The top users, the distinct users and the slowest traces got 400 above 100,000 series, because the coordinator
held every series of the operand.

| Option | Result |
| --- | --- |
| Sketches | Not built: only `approx_topk` may be approximate |
| A shuffle of the groups between workers | Not built: one scan, but workers would call each other and keep state between tasks |
| Passes over hash ranges of the series | Chosen. Exact for every vector aggregation, and no new message |

A query first runs as before. After a limit error, it takes 1/64 of the hash space, and sizes each later pass from the previous one.

The first version built one vector for each pass, and took 44 to 51 s for 5 million users. I had expected the repeated scans to
dominate. Half of the time was the coordinator's maps and sorts of several hundred thousand series. Reducing a leaf in vectors
of 256 series, in the order of their allocation, gave 25 to 26 s, and lowered the live heap from 280 to 170 MiB. The coordinator
is still serial: 10 s for merging replies, and 9 s for the reduction.

**Limit.** The cost is the number of passes times that of a scan. Counting the distinct timestamps of 8 million lines through a
`label_format` template exceeded the timeout of 60 s on three nodes. The shuffle would fix that.

## Roll-ups

**Problem.** Label names, services and volumes read one index for each object. A tenant of 600 MB/s has 3.1 million
objects in 30 days, even after joins.

| Option | Result |
| --- | --- |
| Objects by hour and by day | Not built: they need PUTs, invalidation by late data, and garbage collection |
| A roll-up in each page reference | Not built: the root, which each commit writes and each query reads, would have up to 256 of them |
| Only for leaves | Estimated at 3,000 range reads for a month |
| At the end of each page, and for interior pages only when all objects are sealed | Chosen. No further PUT, and no read in an ordinary round |

Building the roll-ups of objects is 0.8% of the CPU time of `BenchmarkPipeline/varied-mixed`. That of leaves was not measured by itself.

Label values with a selector still read one index for each object. The last hour has 45,000 objects, which took 2.2 s on 9 workers
and 1.3 s on 20. That tenant would have hundreds.

The objects of a listing were not accounted for. They are now filtered by key range page by page, and charged to the query's result.

## Size of a GET

A regular expression with a weak literal averages 0.67 MB a GET on objects of 3 MB. It reads the index, then the 0.3 MB of the
prefilter, and then the ranges before and after those. Joining the last two would read 10% more bytes for about 0.95 MB a GET.
I left it, because bytes are scarcer than requests on small machines.
