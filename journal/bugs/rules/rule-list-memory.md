# Listing rules exceeded the memory limit

**Found by** an independent tester (a model), on stress.

**How it showed.** Four requests for 1 MiB of rules took a node of 256 MiB to 318 MiB.

**Cause.** The YAML encoder keeps all events of a document, about 100 times its size.

**Fix.** Each rule is encoded alone.

**Tests.** `FuzzListedRulesDecodeToTheStoredOnes` checks the output. Only the tester's script measures the memory.
