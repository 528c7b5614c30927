# The first upgraded node never copied the ring

**Found by** an independent tester (a model), on [the copying of the ring](node-without-the-bucket-missed-the-ring.md).

**How it showed.** The first node of a rolling upgrade lost the bucket. After `finalize-upgrade` and the addition of a node, its pushes and recent queries got 503.

**Cause.** It took the release of each peer from its own outdated ring, which listed none with the method that copies.

**Fix.** It also asks a peer whose handshake has shown such a release.

**Test.** `TestRingIsCopiedFromAPeerThatWasUpgradedAfterTheLastRead`. The tester's script passes.

**Cost.** None.
