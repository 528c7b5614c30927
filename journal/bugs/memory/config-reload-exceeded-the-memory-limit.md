# The reload of a large configuration file exceeded the memory limit

**Found by** an independent tester (a model), on the fixes for clients.

**How it showed.** Three reloads of a file with 30,000 tenants and all six keys took busy nodes of 256 MiB from 204 MiB to between
261 and 279 MiB.

**Cause.** The YAML tree of the whole file was counted nowhere, so the cache did not shrink for it.

**Fix.** While the file is parsed, 25 times its size displaces the cache. The same load peaked at 206 MiB in two runs.

**Tests.** `TestParsingOfTheFileDisplacesTheCache`.

**Cost.** A reload of a large file evicts a part of the cache.
