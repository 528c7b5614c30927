# A restart undid the repair of a corrupt record

Found by an independent tester (a model), on disks.

**Symptom.** A node repaired a corrupt record from its peer and restarted. When the peer later lost its disk, queries answered
200 without the record's lines.

**Cause.** The WAL held the record twice, since a released entry stays until its whole segment is released. The start kept the
older, corrupt copy and released the repaired one. It also forgot which records were damaged.

**Fix.** When the WAL has two copies, the start keeps the older one only if it can read it. The state file lists the damaged
records, so a restart does not report them as intact.

**Tests.** `TestRestartKeepsTheRepairedCopyOfARecord` and `TestRestartKeepsTheReadableCopyOfARecord`.

**Cost.** One read at the start for each record that the WAL holds twice.
