# The documented remedy for an unreadable record was refused

**Found by** an independent tester (a model), on damage. A record was corrupt on one replica and absent from the second, and the third was dead.
The documented `declare-lost --partition ID --confirm` got "409 partition 3 has a quorum, so it is not lost", and the query's 503 stayed.

**Cause.** A replica deliberately abandons no record while a silent peer may have it. That peer must be declared lost first, which neither the manual nor the error said.

**Fix.** Both name `declare-lost --node`, and the error names the unreachable replica.

**Test.** `TestRefusedPartitionLossNamesTheCommandForAnAbsentReplica`.
