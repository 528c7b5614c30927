# A node that restarted without a link to the controller was ready, and refused every push

**Found by** the maintainers, as a limit of replicas in sync, and then shown on real processes.

**How it showed.** With the link between the controller A and node B cut, B restarted. 40 s later `/ready` answered 200, and its pushes got 503. Those through A and C succeeded.

**Cause.** A restarted replica requires each peer until that peer's summary releases it (T23). The controller replaces such a partition, but needs B's status to see it.
Readiness waited only 10 s for the release.

**Fix.** B is unready while it requires a peer that it does not reach and the third replica does, [in enough partitions for a shard](cut-link-gave-the-wrong-readiness.md). A load balancer then uses the other nodes, and a rolling restart
stops there. Beside a crashed peer, B still becomes ready, since no other node could do better.

**Why it is safe.** Only `/ready` changed.

**What remains.** A push that is sent to B regardless gets 503 until the link returns. C could forward A's withdrawal, which needs a new message field and a run of the model.

**Tests.** `TestRestartWithoutALinkToTheControllerLeavesANodeWritingOrUnready` and `TestRestartBesideACrashedPeerEndsInReadinessWithoutAController`.

**Cost.** B gets no queries from a load balancer meanwhile, although it could answer them.
