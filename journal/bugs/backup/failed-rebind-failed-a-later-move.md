# After a failed `rebind`, a move left no usable bucket

**Found by** an independent tester (a model), reviewing the fixes of the storage.

**How it showed.** The move copied everything, marked the former bucket, and then failed as abandoned.

**Cause.** The failed rebind had recorded its outcome for a binding that stayed valid. A move read that only in its last step.

**Fix.** A move also reads the outcome before it copies, and before it marks the source.

**Cost.** Two GETs. The operator must repeat the rebind before the move.

**Tests.** `TestMoveAfterAnInterruptedRebindChangesNeitherBucket`.
