# Just after `tenant resume`, lines without a timestamp were acknowledged and erased

**Found by** an independent tester (a model), following the leads of a review.

**How it showed.** A node's clock was 0.4 s behind. The first lines that it received after the resume got 200, and were never visible.

**Cause.** The deletion ended at the resume, by another node's clock. Lines that get their arrival as the timestamp skipped the check
for deleted ranges.

**Fix.** The deletion ends at its creation. Such lines are checked too, and their push gets 503, since a retry has a later arrival.

**Cost.** None.

**Test.** `TestLineWithoutTimestampIsRetryableWhileItsArrivalIsDeleted`.
