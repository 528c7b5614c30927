# A resumed tail omitted lines while nodes kept different times

**Found by** the developers (models), as two expected failures of earlier fixes. Neither was reproduced on real processes.

| Case | Cause | Fix |
| --- | --- | --- |
| A push through a node that keeps an earlier time | The position followed only the four voters of the tail's node | Each node knows the corrected time of all others, and reports the slowest one that it has read, which covers a node that the tail's node cannot reach |
| One node steps backward | Its record in the ring rewound the tails, but the position advanced again before the next vote | A new record counts as lag until all nodes were read again |
| A resume from within a replay skipped the object of a compactor whose time is behind | The position bounded both the arrivals and the creation of objects, but a replay advances only through the arrivals | Such a cursor also has the position at which the replay began |

The cursor keeps its size: that position is in a field which the previous release ignores once the first entries are sent.

| Rejected | Reason |
| --- | --- |
| Replicas refuse a push whose arrival is over a minute old | That needs no knowledge of other clocks, but stops the pushes of one side, and nothing shows which side is right |
| An object's creation time is at least its last arrival | One wrong clock would keep objects out of compaction for years |
| The last reading of an unreachable node counts | With a dead node, a forward step would hold all positions back for good |

**Cost.** From cluster version 2 on, a node calls every other one at its start, after a step and hourly, and up to 16 nodes that are behind in every vote.
So the reads of all nodes take 2 s for each 16. This was not measured on a large cluster. A replay for a missed level-0 object lists the objects since the
position, where it listed those since that object's first arrival.

**Limit.** The time of a node is unknown before `finalize-upgrade`, before its first read, and while none of the nodes that the tail's node reads can reach it.

**Tests.** `TestLagCoversANodeThatIsNoVoterAndKeepsAnEarlierTime`, `TestLagCoversABackwardStepOfOneNodeFromItsRecordOn`, `TestLagCoversAnUnreachableNodeThatAVoterReads`,
`TestResumeFindsAPushThroughANodeThatKeepsAnEarlierTime` and `TestResumeWithinAReplayFindsAnObjectOfACompactorWhoseTimeIsBehind`.
