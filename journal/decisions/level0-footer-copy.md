# A level-0 object stores its footer twice

**Problem.** After a rebuild of the ring with empty disks, one flipped bit in a footer gave 503 to 8 of 8 tenants that had no line in
the object. Only the footer had the tenants and the bounds of the sections, so serving anyone could have omitted lines.

**Options.** Only the last was built.

- Find the sections by their index frames. A frame's checksum yields only the CRC-32C of its tenant. That names no new tenant, and a
  tenant with a colliding ID would get another one's lines.
- Correct single bytes by the footer's checksum. That covers no truncation and no overwritten sector.
- Add the tenants to stop markers. A crash writes none.
- Start the object with a list of its tenants, and defer a placeholder for each. This was the first plan, and it can lose lines: replicas
  that still have the notice can publish the object without its footer, and would drop that notice once the deferral is in the ledger.
- Start the object with a copy of the whole footer. It says all that a notice does, so no tenant waits after a corrupt footer. After a
  truncation, the cut sections are deferred like any corrupt ones, and the 503 names the deferred object.

**Cost.** The footer's size again, which made a header of 56 bytes in a test with one tenant, and one move of the object in memory, because
the footer's length is known last. The time of that was not measured. `verify` makes two more requests for each unpublished object. Objects
of earlier releases have no copy, and are published within one publish interval of the upgrade.

**Test.** `internal/block/footer_copy_test.go` corrupts each byte and truncates at each length. `TestCorruptFooterDelaysOnlyItsTenantsInARecovery`
and `TestTruncationDelaysOnlyTheTenantsOfTheIncompleteSections` are in `internal/storage/compactor`.
