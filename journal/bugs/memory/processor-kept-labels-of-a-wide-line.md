# A tail kept the labels of a wide line

**Found by** an independent tester (a model), on the [reservation for the labels of one entry](labels-of-one-entry-were-not-reserved.md).

**How it showed.** 16 tails with `| json` each received one line of 105 KB with 12,000 nested fields. The node of 256 MiB stayed at 201 MiB with
nothing reserved, and another tenant's load took it to 288 MiB.

**Cause.** A tail's processor lives as long as the tail. `state.reset` only resliced the labels, whose stale elements kept all chunks of the arena.

**Fix.** `state.reset` drops the labels and their index if they are over 4,096 or the arena has several chunks, and `Materialize` resets the state
before it returns. With 8,000 fields and no further line, the node stayed at 127 MiB and peaked at 145 MiB. A tail's processor runs
only `Materialize`: its filters run in tasks, whose labels end with them.

**Test.** `TestProcessorReleasesTheLabelsOfAWideLine`.

**Cost.** Each such line allocates its labels anew.
