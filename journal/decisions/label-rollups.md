# Roll-ups of label names and services

**Problem.** Label names and services read one index for each object. The largest production tenant has 1.7 million objects in 30 days,
which is more than a query can list, so it would get status 400.

| Option | Result |
| --- | --- |
| Objects by hour and by day | Not built: they need PUTs, invalidation by late data, and garbage collection |
| A roll-up in each page reference | Not built: the root, which each commit writes and each query reads, would have up to 256 of them |
| Only for leaves | Estimated at 3,000 range reads for a month |
| At the end of each page, and for interior pages only when all objects are sealed | Chosen. No further PUT, and no read in an ordinary round |

An earlier version also summed the bytes of each service, including those of unchecked objects, and so counted resends twice. These
roll-ups are unions only. They come from the index, without a scan of heads, and a query may apply one twice, or those of two manifests.

`TestLabelNamesOfMoreObjectsThanFitInMemory` lists the names of 100,000 synthetic objects, for which a series query is refused.

[Hourly totals](rollup-totals.md) later added volumes, level histograms and the values of other labels.
