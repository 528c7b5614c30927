# The raw endpoint of Splunk HEC omitted empty lines

**Found by** an independent tester (a model), on clients.

**Cause.** The decoder skipped them, and answered Success.

**Fix.** It stores them.

**Test.** `TestSplunkRawLines`.
