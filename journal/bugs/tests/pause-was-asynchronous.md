# A paused process could still answer

`TestChangesHoldOnANodeThatMissedThemAndLacksTheBucket` failed once on a machine with more runnable threads than cores. It pauses the
store and two nodes, resumes the third node, and expects 503. It got 401: the node had learned of the revocation, which is a safe answer.

`kill` returns once SIGSTOP is pending. The other threads stop only after the thread that received it has been scheduled, so the store
probably answered one more read. The failure was not reproduced. `Process.Signal` now waits until the kernel reports the stop, for every test
that pauses a process.
