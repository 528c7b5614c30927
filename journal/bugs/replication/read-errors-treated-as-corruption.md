# A failed read was treated as lasting corruption

Found by independent testers (models), on disks and on storage, by injecting `EIO` into real processes.

**Symptoms.** After a moment of read errors on both holders, a record was never flushed, and one later disk loss lost it. One
failed read during a peer's catch-up deleted the last, intact copy. A rebuild of the ring deleted a record after one earlier
failed read. Queries answered 200 without the lines.

**Cause.** Any error marked a record as damaged, and nothing read it again. A replica with an empty disk left damaged records
out of its catch-up, and then promised that it had never voted for them, so the holder dropped them. A retired replica dropped
damaged records at once.

**Fix.** A replica reads its damaged records again twice a second, and a read that succeeds ends the mark. A replica that may
have lost records does not finish its catch-up while a peer's record has I/O errors. A retired replica drops a record only
after a wrong checksum, and reports that as a possible loss. `admin flush` fails when a record stays unreadable for 10 s.

**Tests.** `TestRecordIsFlushedAfterTransientReadErrorsOnBothHolders`, `TestLastCopySurvivesReadErrorsDuringThePeersCatchUp` and
`TestRetiredReplicaKeepsARecordThroughReadErrors`. The simulation draws read errors that pass. Its check of P1 now excuses only
the replica that dropped a corrupt copy.

**Cost.** A node with an empty disk stays unready while the only other copy of a record has I/O errors.
