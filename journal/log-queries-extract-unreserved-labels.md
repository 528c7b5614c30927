# Log queries extract labels before they reserve memory (open)

**Found by** an independent tester (a model), on the [reservation for the labels of one entry](labels-of-one-entry-were-not-reserved.md).

**How it showed.** 32 tenants each ran `{job="a"} | json` over 5 lines of 105 KB whose labels exceed the limit. A node of 256 MiB reached 427 MiB.

**Cause.** Only scan tasks reserve memory for labels. `materializer.addPage` extracts up to 8 MiB on the coordinator without a reservation,
and kept them while it waited for a CPU slot or for the memory of its result.

**Partial fix.** The processor [releases the labels](processor-kept-labels-of-a-wide-line.md) after each entry. In one run each, that load peaked
at 239 MiB, and at 245 MiB with lines just below the limit.

**Still open.** The extraction and the entry that it builds precede the reservation, so the memory grows with the number of queries:
64 tenants with lines just below the limit took the node to 381 MiB.
Reserving within the extraction has not been tried.

**Test.** `TestLabelsOfAMaterializedEntryAreReportedAtCheckpoints`, which is expected to fail.
