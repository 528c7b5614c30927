# One zone's wrong clocks outvoted the rest

**Found by** an independent tester (a model), on clocks.

**How it showed.** With 15 nodes whose zones alternate, the five nodes of a zone that was 2 hours behind stayed ready, and
answered default ranges without lines.

**Cause.** Every third node by ID voted, so all five voters were in one zone.

**Fix.** The voters are spaced over the nodes in the order of their zones.

**Tests.** `TestNoZoneHasMostVoters`.
