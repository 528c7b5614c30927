# A node without the bucket failed after a ring change

**Found by** an independent tester (a model), on recorded histories.

**How it showed.** One node lost its link to the bucket, and a node was added. Every push and query through the first got 503 after 5 s, and it stayed ready.

**Cause.** Its peers' replies named a newer ring, which only the bucket could supply.

**Fix.** If that read fails or takes 500 ms, the node copies the ring from one of three random peers. A peer has only versions that are marked in the
bucket. The first ring of a process still comes from the bucket, and so does every ring that the controller changes. Making the node unready was
rejected: an outage of the bucket that begins during a ring change would take out every node that had not read the new version.

**Cost.** A new RPC method.

**Test.** `TestNodeWithoutTheBucketCopiesTheRingFromAPeer` and `TestNodeWithoutTheBucketAcceptsPushesAfterARingChange`. The tester's script passes.

## Three remainders

An independent tester (a model), on this fix, found the first two.

**The node missed `finalize-upgrade`.** Only an installed ring activated copying, so the ring that does so could not be copied. The node now asks each peer whose
release has the method, as its ring lists it. `TestRingThatFinalizesTheUpgradeIsCopied` shows it.

**After a copy, it needed both peers of three ingesters.** A node voted for a new partition only after it had read the settings in the bucket. The vote needs every change
that was committed before that ring was written, and it does not matter who has read them. So after 1 s the node also takes the settings of a peer that has verified the same ring or a
later one. A process's first verification still needs the bucket, since it covers what an earlier process has acknowledged. That costs another RPC method. The tests are in
`copied_ring_test.go`, and `TestConfirmedChangeHoldsUnderRandomFaults` passed 1,500 seeds.

**It stayed ready, and failed each query that needs a manifest.** It is now unready once it has read no settings for 10 s, two [selected peers](unreadiness-without-the-bucket-spread-too-far.md) can read the bucket within 1.5 s,
and its own reads then fail or take 5 s. An outage, or a cut of two zones, therefore makes no node unready. The probe is an RPC that every release has.
The tests are `TestNodeWithoutTheBucketIsUnreadyAndEvaluatesRulesUntilItsLinkReturns` and `TestOnlyAMinorityWithoutTheBucketIsUnready`. They replace a test that expected the node to answer through its peers,
which would need a proxy for manifests and objects. Such queries still get 503 until the load balancer reacts, and beside a dead peer in a cluster of three, where the last node would get all pushes
(`TestNodeWithoutTheBucketIsUnreadyBesideADeadPeerOfThreeNodes`, expected to fail). In an outage, each node causes up to three more reads every 2 s.
