# A node could not restart on a full disk

Found by an independent tester (a model), on the operator's tools.

**Symptom.** Another program kept the disk full. The node ran, but its next start ended with "no space left on device", so its
unflushed records could be neither read nor flushed.

**Cause.** The running node had spent its only reserve file on a notice, and the other program had taken that space.

**Fix.** A second file, `start-reserve`, is removed only by a start. On a disk that is still full, the node then keeps half of the
remaining space for its next start.

**Test.** `TestFullDiskKeepsAReserveForTheNextStart`.

**Cost.** 4 MiB of disk. The reserve halves with each restart on a disk that is filled again, and a program that writes during the
start can still take the space first.
