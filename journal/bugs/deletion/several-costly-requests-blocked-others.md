# The costly delete requests of several tenants delayed another's

**Found by** an independent tester (a model), on the fixes of erasures. In the test, with a simulated clock, another tenant's removal took over 16 minutes.

**Cause.** Each tenant could take half of a node's compaction memory, and held it for a whole chunk. Sixteen slow tenants also held all slots of a step.

**Fix.** A scan abandons a chunk after 2 s of compute time, and continues one block at a time, under a lock that all such scans of the node share.
A step gives up its slot after a minute; that has no test.

**Remains.** A merge that needs the whole memory class waits for one costly block, and later requests wait behind it.

**Cost.** Up to 2 s of repeated work for each object. Costly filters get one core of a node.

**Test.** `TestCostlyFiltersOfSeveralTenantsDelayNoOtherDeletion`.
`TestLargeMergeBesideACostlyFilterDelaysNoOtherDeletion` is expected to fail.
