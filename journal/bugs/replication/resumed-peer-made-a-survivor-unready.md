# A survivor turned unready when its paused peer resumed

**Found by** an independent tester (a model), on recorded histories. It was a regression of [the check for cut links](cut-link-gave-the-wrong-readiness.md).

**How it showed.** C was paused, B crashed, and C resumed. A answered every search, but was unready for 1 to 2 s, and blamed an intact link.

**Cause.** C read old summaries of B from its socket, and so reported B as reachable for up to 3 s. A concluded that only its own link to B was cut.

**Fix.** After the first readiness, the condition must hold for 5 s.

**Test.** `TestOnlyALastingLackOfARequiredLinkEndsReadiness`. The tester's script passes.

**Cost.** A node whose cut link a pause has hidden stays ready 5 s longer.
