# A delayed change succeeded on settings that had lost an override

**Found by** a developer (a model), by reading, in the unreleased commit 3a9f2a9.

**How it showed.** In a test: while one PUT of the root was in flight, a retention was lengthened and the root was restored. The
PUT applied, and every reader accepted a root without the retention.

**Cause.** A restored object has its former ETag, so the version existed twice. The marker and the nodes compared only numbers.

**Fix.** The marker has the root's hash. Each reader of a changed root, and each writer after its PUT, compares it. A node also
compares its own copy.

**Tests.** `TestRollbackBesideAChangeInFlightIsDetected`.

**Cost.** One more GET for each node and change of the settings.

**Follow-up.** An independent tester (a model), on this fix, found that a corrupt marker now kept running nodes from reading any
change, and that nothing repaired it. The marker has a checksum, and a corrupt one counts as missing.
`TestFlippedBitInAVersionFileOrMarkerDamagesNothing`.
