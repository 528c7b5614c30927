# Log queries and tails extracted labels before they reserved memory

**Found by** an independent tester (a model), on the [reservation for the labels of one entry](labels-of-one-entry-were-not-reserved.md).
A developer (a model) found the case of tails.

**How it showed.** 64 tenants each ran `{job="a"} | json` over three lines that have almost 8 MiB of labels. A node of 256 MiB reached 570 MiB.
16 such tails whose clients did not read took it to 329 MiB.

**Cause.** Only scan tasks reserved memory for labels, and `json` had no checkpoint within a line. A coordinator that was refused the memory
for its result still waited for a CPU slot with the entry. A tail's queue takes one entry of any size beyond its 1 MiB, and another is being sent.

**Fix.** Beyond 64 KiB, extracted labels count toward checkpoints. At each one, a coordinator or tail reserves the labels and their copy. If it cannot, it
drops them, waits without a CPU slot, and repeats that entry. A tail reserves an entry of over 1 MiB until it is sent.
In single runs, the two loads peaked at 199 and 166 MiB.

**Tests.** `TestLabelsOfAMaterializedEntryAreReportedAtCheckpoints`, `TestCoordinatorWaitsForTheMemoryOfTheLabelsOfOneEntry`,
`TestEntriesLargerThanTheQueueAreReservedUntilTheyAreSent`.

**Cost.** Such an entry may be parsed more than once. A tail reports it as dropped after a wait of 10 s, which takes stalled tails of its own
tenant or of two others. Ten tails that read their messages dropped none.
