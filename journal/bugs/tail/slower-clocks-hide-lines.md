# Tails omitted pushes through a node with a slower clock

An independent tester (a model), on histories, showed two silent omissions:

- A tail that was disconnected after its handshake omitted a later push through a node whose clock was 0.4 s behind.
- After a forward step of 120 s, which one node adopted 2 s before the others, new and resumed tails omitted 7 to 9 of 60 pushes.

**Cause.** A cursor took its opening time and position from the clock of its own node, but other nodes assign the arrivals.

**Fix.** The clock tracks how far any node's corrected time may lag. From cluster version 2 on, the peers of a vote also report that time. If some node is not
read, the lag is at least 1 s, and covers a forward step for 10 s. A tail waits for a lag of up to 2 s before its handshake, and otherwise opens
at the slower time. The position follows the slowest time of the last minute, so it also covers attempts that were in progress at a step.

That also removes the known issue that a killed node's cursors got 503 because its clock had been ahead: a cursor is not ahead of the peers' time.
If no peer was read, the node [records the step at its next start](unrecorded-time-correction.md).

The opposite case had the same cause: a replay ended a minute after its own node's time, and omitted the arrivals of a faster clock. It now ends
after the last arrival of its sources (`TestCursorOfANodeWhoseClockIsAheadResumesOnAnotherNode`).

**Rejected.** An opening time that is always earlier sends lines beyond `limit` at the next flush. `GetEarliestTime` follows a wrong store for good.

**Cost.** A tail opens 1 s later in a cluster of over five nodes, while a peer is down, and before `finalize-upgrade`. One that opens within 10 s of
a forward step can send lines that arrived since the step and precede `start` or `limit`.

A node that kept an earlier time for over a minute [needed a further fix](nodes-kept-different-times.md).

**Tests.** `TestLagCoversAForwardStepUntilUnreadNodesHaveAdoptedIt`, `TestLagLastsWhileAPeerKeepsAnEarlierTime`,
`TestFollowerOpensAfterTheSlowestClockHasReachedItsOpeningTime` and `TestFollowerPassesPushesThroughANodeThatHasNotAdoptedAForwardStep`.
The tester's `forward_clock_step_hides_lines_from_tails.py` waited for the position to jump. Its copy sees the adoption in the clock's metric instead.
