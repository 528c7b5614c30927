# `admin verify` reported missing objects in an intact cluster

**Found by** an independent tester (a model), on the storage path.

**Symptom.** While compaction replaced the objects of a day faster than they were decoded, `admin verify` exited with 1 and
"object not found".

**Cause.** It repeated the day 8 times, and then reported the last attempt's errors without checking them.

**Fix.** A missing object is a problem only if a manifest that was read afterwards still lists it. A day is decoded at most 3
times. The entry counts of such a day may omit the replaced objects.

**Test.** `TestVerificationReportsNoObjectThatCompactionReplaces`.
