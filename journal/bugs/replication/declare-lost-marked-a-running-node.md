# `declare-lost` marked a running node with a one-way block as lost

**Found by** an independent tester (a model), by reading, and then shown in a test of the membership service.

**How it showed.** A node whose RPC connections work in only one direction refuses polls, so that it is replaced. `declare-lost --partition`
took it for unreachable and marked its replica lost, together with the dead ones. Queries then no longer read its unflushed lines.
`declare-lost --node` accepted it too.

**Cause.** Both commands used the poll to decide whether a node runs.

**Fix.** They also send a request that such a node answers.

**Fault of the first fix.** A node with an inbound block accepts no connection, so it still counted as unreachable. An independent tester (a model), on
this fix, declared such a node lost in 2 of 2 runs. That node asks its peers for probes every few seconds, so they know that it runs. Both commands now
ask every serving node whether two such probes have failed in a row, the last within 10 s. A node that is cut off in both directions cannot be told
from a dead one, and neither can one in the first seconds of its block: a later tester was refused from 12 s on, but not after 2 s.

**Tests.** `TestRunningNodeThatRefusesPollsIsNotDeclaredLost`, `TestRunningNodeThatAcceptsNoConnectionIsNotDeclaredLost`,
`TestPeerNoticesANodeThatCallsItAndAcceptsNoConnection` and `TestPeerIsBlockedWhileItsProbesFailRepeatedly`.

**Cost.** One RPC method. After a blocked node is stopped, `declare-lost` refuses it for up to 10 s.
