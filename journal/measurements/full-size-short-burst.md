# A short production burst after the changes for slow machines

**Question.** [The last production run](full-size-with-slices.md) failed by six causes that need over a hundred machines: slow hosts, table nodes that disagree, and searches that wait
for the slowest of 126 nodes. Each has a fix that ran only on a few nodes. Do the slices of 3,700,000 lines/s now commit in time, and what is the next bottleneck?
The first 150 s of the burst, with a kill, answer that at 60% of the cost of the whole run.
