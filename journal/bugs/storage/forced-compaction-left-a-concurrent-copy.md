# `admin compact` left the copies that a round had committed meanwhile

**Found by** a developer (a model), by reading, and shown by a test.

**Symptom.** A resend was published while `admin compact` merged its original. The command succeeded, and the lines stayed stored twice. Queries were exact.

**Cause.** The merge's output lost its check to the round. The second pass found that it held the earlier copies (T11), and there was no third pass to merge those.

**Fix.** The compaction repeats while a pass leaves unchecked objects or earlier copies, up to three more times. It finds all checked objects that share entries
with an object of copies in one read, and not in one read for each.

**Test.** `TestForcedCompactionRemovesACopyThatARoundCommitsMeanwhile`.

**Cost.** Up to two more passes, only beside concurrent writers.
