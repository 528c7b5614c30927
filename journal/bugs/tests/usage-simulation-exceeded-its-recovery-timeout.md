# Two seeds of the usage simulation exceeded the recovery timeout

**Found by** fixers (models), in runs of `TestRandomFaultsNeverBillALineTwice` beyond the seeds of CI. Both seeds replay only on their commits.

**Seed 236 at 7285a257** looked like a hung recovery. The ring's object was missing for 2 minutes. Each rebuild of a manifest replaced the root, and then
failed to invalidate the cached copies, so the simulated operator repeated it about 20 times. Each rebuild refused the commits in progress, and the next one
listed their uploads. The manifest grew to hundreds of objects, in the simulation's pages of 3 that are written one at a time, and commits took up to 50 s. With
a longer timeout the operator repeated it for longer, and the recovery ended 6 minutes after the ring's repair. No line was lost, and nothing was blocked for good.

**Seed 2078 at 5d4a4e44**, the only failure among 340 seeds, published its last lines about 20 s after the timeout, with one of three nodes absent. Three rounds of
one tenant took 30 s each. The likely cause is the simulation's 6 s timeout for each read of records from that node; this was not confirmed.

**Status.** Neither the product nor the test was changed. A change of the code that shifts a seed of CI onto such a history fails in every run, and not now and then.
