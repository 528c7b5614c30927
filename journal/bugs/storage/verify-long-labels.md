# A verification of long labels exceeded the memory limit

**Found by** an independent tester (a model), on the storage fixes.

**Symptom.** With 46 KB of labels for each stream in 156 level-0 objects, `admin verify` took a node from 41 to 488 MiB, at a limit of 256 MiB.

**Cause.** It merged all unchecked objects of a day at once, without the limit on stream keys that other merges have.

**Fix.** The keys may take half of the merge's reservation. A merge that exceeds it is repeated with the largest reservation, and then in halves.

**Test.** `TestVerificationDividesAMergeWhoseLabelsExceedItsMemory`.

**Cost.** Copies in different halves count as distinct entries in the report. Every object is still decoded.
