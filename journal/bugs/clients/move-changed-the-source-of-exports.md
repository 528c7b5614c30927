# Exports from before and after a move repeated lines

**Found by** an independent tester (a model), on the operator's tools. Importing both stored each line with a coarse timestamp twice.

**Cause.** An export names its source by the cluster ID, which `admin move` replaces. Equal lines of two sources are two events.

**Fix.** A move records the cluster's first ID, and exports use that. A restore is still a new source, since its original may continue.

**Cost.** `cluster/id.json` has format 4 after a move at cluster version 2. A rebind that replaces a lost `id.json` loses the first ID.

**Test.** `TestExportsBeforeAndAfterMovesHaveOneSource`.
