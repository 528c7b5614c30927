# The costly delete requests of several tenants delayed another's

**Found by** an independent tester (a model), on the fixes of erasures. In the test, with a simulated clock, another tenant's removal took over 16 minutes.

**Cause.** Each tenant could take half of a node's compaction memory, and held it for a whole chunk. Sixteen slow tenants also held all slots of a step.

**Fix.** A scan abandons a chunk after 2 s of compute time, and continues one block at a time, under a lock that all such scans of the node share.
A step gives up its slot after a minute; that has no test.

**Second find.** A merge that needed the whole memory class waited for one costly block, and later requests waited behind it. A costly scan now gives up its
memory within a block too, after a second. It keeps one bit for each evaluated line, and replays those when it resumes. A digest confirms that they are the same lines.

**Cost.** Up to 2 s of repeated work for each object, and the decoding of a costly block in each turn. Costly filters get one core of a node.
A turn is at least as long as its replay, and includes one whole line.

**Tests.** `TestCostlyFiltersOfSeveralTenantsDelayNoOtherDeletion`, `TestLargeMergeBesideACostlyFilterDelaysNoOtherDeletion`,
`TestCostlyScanResumesWithinABlockAndEvaluatesNoLineAgain`.
