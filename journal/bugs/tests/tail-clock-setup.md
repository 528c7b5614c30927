# A clock test began before all nodes had the wrong time

`TestTailResumesAfterTheTimeIsCorrectedBackward/stopped` failed once, at a load average of 110 on 32 cores. Its resume got 503 "the bucket has no
record of that yet" until the timeout.

The test needs a cluster whose time is an hour ahead. It advanced the bucket's clock under running nodes, and restarted one node with a correct
clock. The logs show that the controller combined that node's clock with its earlier reading of the bucket's, and so had the right time, while
the tail's node was an hour ahead. All nodes were killed 0.8 s later, so nothing recorded the step of the tail's node.

The test now stops all nodes before it advances the bucket's clock. Its faults and assertions are unchanged.

The cursors of such a node got that 503 until the time reached them, which [was fixed later](../tail/slower-clocks-hide-lines.md).
