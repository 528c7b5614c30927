# A healthy node reports its peer's one-way block (a limit)

**Found by** an independent tester (a model), on recorded histories.

**How it shows.** Of three nodes, one is dead, and the controller accepts no RPC connection. The healthy node is unready, and the blocked one stays ready.

**Cause.** With two running nodes, an inbound block of one is the same fault as an outbound block of the other: the same connections fail and succeed, so no
observation tells them apart.

**Why the verdict stays.** On real processes in that state, a push through the blocked node got 204 and a query returned its line. A push through the
healthy node got 503, since it reaches no second replica. Requiring two witnesses would make both nodes ready, and send half of all pushes to the one that refuses them.
It would also hide a real outbound block beside a dead peer. A refused connection proves nothing either, since a firewall can reject as well as drop.

**What changed.** The message names both places to check.

**Tests.** `TestNodeThatReachesNoPeerBesideABlockedControllerIsUnready`.
