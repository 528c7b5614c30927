# The labels of one entry were outside the memory budget

**Found by** an independent tester (a model), on the [limit for the labels of one entry](../queries/labels-of-one-entry.md).

**How it showed.** With 30 lines of 105 KB whose labels exceed the limit, 32 concurrent `count_over_time({job="a"} | json | __error__="" [1h])` took a node of 256 MiB to 570 MiB.

**Cause.** Each task extracted up to 8 MiB of labels, and copied their names into an index. Its reservation counted neither. A task keeps them while it waits
at a checkpoint, so the number of CPU slots was no bound.

**Fix.** At each checkpoint of the stages, a scan task reserves the memory of the labels if that exceeds 512 KiB. If it cannot, it releases everything and
starts again when the memory is free. The index shares the names of the labels.

**Test.** `TestTasksReserveMemoryForTheLabelsOfOneEntry`, for log and metric queries.

**Cost.** Fewer tasks over such lines run at once. In a single run, the 32 queries took 6 s and peaked at 166 MiB.
