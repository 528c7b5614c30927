# A lost partition hid its flushed lines

**Found by** two independent testers (models), one on node faults and one on the operator's tools.

**How it showed.** After `admin flush` and `admin declare-lost`, queries answered 200 with 0 of 1,000 lines: until nodes were added
with `--partition`, during a pause of the surviving replica with `--node`, and for a second if all three replicas were gone. If the
nodes had only been cut off and returned, they acknowledged pushes that no query read.

**Cause.** A read of a lost partition accepted any number of replies, also none, and its level-0 objects were published only after
the fence, which needs three ingesters. `--partition` marked the running replica lost too. Writers ignored `lost`.

**Fix.** The controller publishes the objects at once, and then sets `recovered` in the ring. Queries get 503 until then, and always
need the reply of the survivor, at the generation that the publication covers. `--partition` marks only unreachable replicas.
A lost replica gets no request and refuses records.

Reading for the same mistake found two more cases. A survivor that was unreachable or slow for a minute was retired with its records;
it must now drain, or be declared lost. A querier whose whole read set was lost never learned of the next placement; it now confirms
its ring with the bucket.

**Tests.** `test/simulation/loss_test.go`: `TestI8LostPartitionIsReadOnlyAfterItsObjectsArePublished`,
`TestI8SurvivorOfALostPartitionIsAlwaysRead`, `TestI8RestartOfTheSurvivorNeedsAnotherPublication`, `TestI3LostReplicaDoesNotVote`,
`TestI2LostPartitionIsNotRetiredWithoutItsSurvivor` and `TestI2QueryOfLostPartitionsLearnsOfTheNextPlacement`. The random faults now
destroy two or three disks at once and declare them lost. Only entries that were on no other disk and in no object may then be missing.

**Cost.** 503 during the publication, and while the survivor is away. Each listing with a lost partition reads the ring. The ring has two more optional fields.
