# Parsed labels of control characters exceeded the memory limit

**Found by** an independent tester (a model), on memory under load.

**How it showed.** Six clients that copied a line of 1 MB of NUL bytes into six labels took a node of 256 MiB to 296 MiB. With
letters it took 158 MiB.

**Cause.** To group the entries of a response, the API built the JSON of all labels of an entry, 36 MB here, only to hash it. That
buffer had no reservation.

**Fix.** The encoder of responses writes the labels to the hasher in chunks. Labels with the same JSON still share a group.

**Test.** `TestGroupingDoesNotCopyLongLabels`.
