# A host's time zone database changed answers

**Found by** a developer (a model), and reproduced by an independent tester (a model), on known bugs.

**How it showed.** With an older rule for `Asia/Almaty` on one node, a count of 100 with `toDateInZone` was 0.

**Cause.** `time.LoadLocation` prefers the host's database to that of `time/tzdata`, and nothing else can read the latter.

**Fix.** The repository has Go's `zoneinfo.zip`, and templates read only that. It does not follow the toolchain, so two builds of one commit agree. Names that only hosts have, such as
`posix/CET`, are now unknown. Nodes of two releases can still differ about a zone whose rules changed between them.

**Test.** `TestZonesOfTheHostAreIgnored`.
