# A resumed tail sent no new lines while the bucket was down

**Found by** an independent tester (a model), on the live tail.

**Symptom.** A tail that reconnected during an outage of the bucket stayed silent, while a new tail sent the acknowledged lines.

**Cause.** The records wait for a replay, so that entries come in the order of their arrivals. The replay needs the bucket, and each of its retries held them again.

**Fix.** The records stop waiting once the replay has had no page for 5 s. The position does not advance meanwhile, and the tail still closes after a minute of failed reads.

**Test.** `TestResumedFollowerReadsRecordsWhileItsReplayWaitsForTheBucket`.

**Cost.** New entries then overtake the replayed ones.
