# A restored registration gave two processes one generation

**Found by** reading, and documented as a limit. An independent tester (a model), on disks and membership, showed it on real processes.

**How it showed.** A node restarted, and its registration was rolled back before the ring listed that start. A second process got the same
generation. The first and one peer acknowledged a push; with both down, the others answered 200 with 0 of 100 lines.

**Cause.** Votes tell processes apart only by generation, and nothing but the registration had recorded it. The same rollback brought back a
withdrawn stop marker, and vouched for an older disk.

**Fix.** A start succeeds only once `versions/ring/nodes/<ID>` has its generation and the hash of its token. A later start takes a higher
generation, and ignores the stop and the token of a registration that is behind the marker. The marker also names the node to a rebuild
after `ring/` is deleted.

**Tests.** `TestI10RegistrationRollbackRepeatsNoGeneration`, `TestI10RegistrationRollbackVouchesForNoDisk` and `TestI10RegistrationRollbackRestoresNoStopMarker`.
The tests of two processes with one generation now roll back the marker too.

**Cost.** One GET and one PUT for each start, and one GET for each read of a registration with a stop.
