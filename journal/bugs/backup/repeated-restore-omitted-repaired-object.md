# A repeated restore omitted an object that had been repaired

**Found by** an independent tester (a model), on restores.

**How it showed.** A copy had an outdated manifest, and a corrupt data object that it did not list. `admin restore` named the object.
The operator copied it again and repeated the command, which printed no warning. Queries answered 200 with 10 of 20 lines.

**Cause.** `AdoptUnlistedObjects` closed the epochs of the corrupt objects too, so they counted as garbage.

**Fix.** It closes no epoch of a tenant that has a corrupt unlisted object. The warning says to copy the object again, and to repeat
the command before any node starts, since a node's garbage collection closes the epochs. The tester's script now gets 20 of 20 lines.
No tester has seen the change.

**Test.** `TestRepeatedRestoreAdoptsARepairedObject` in `internal/storage/compactor`.

**Cost.** A repetition copies that tenant's intact unlisted objects once more. Compaction removes the duplicates.
