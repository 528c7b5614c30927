# `declare-lost` marked a running node with a one-way block as lost

**Found by** an independent tester (a model), by reading, and then shown in a test of the membership service.

**How it showed.** A node whose RPC connections work in only one direction refuses polls, so that it is replaced. `declare-lost --partition`
took it for unreachable and marked its replica lost, together with the dead ones. Queries then no longer read its unflushed lines.
`declare-lost --node` accepted it too.

**Cause.** Both commands used the poll to decide whether a node runs.

**Fix.** They also send the health request, which such a node answers.

**What remains (open).** A node with an inbound block accepts no connection, so it still counts as unreachable. An independent tester (a model), on
this fix, declared such a node lost in 2 of 2 runs. No fix was tried.

**Tests.** `TestRunningNodeThatRefusesPollsIsNotDeclaredLost`. `TestRunningNodeThatAcceptsNoConnectionIsNotDeclaredLost` is expected to fail.
