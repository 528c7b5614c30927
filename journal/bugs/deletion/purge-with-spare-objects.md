# A purge wrote each manifest page twice beside spare objects

Seed 5 of `TestRandomFaultsNeverBillALineTwice` failed: its final erasure took 61 simulated seconds, of a limit of 60. It was no deadlock. With a longer limit, 240 seeds ended without a violation.

Resends now stay as spare objects, in the same pages as the checked ones. A purge examined all unchecked objects first, and then the checked ones, and recorded each kind in its own commits. So it
wrote every page twice, and then deleted both versions, which the simulation does one at a time. It now takes the objects in the order of the listing, and records each batch once.

| Simulated seconds of the final erasure, seeds 1 to 240 | Mean | Median | Longest | Seed 5 |
| --- | --- | --- | --- | --- |
| 7bdf6f3e, whose seeds give other histories | 5.6 | 3 | 56 | |
| 41840f01 | 10.3 | 6 | 61 | 61 |
| One record for each batch | 9.3 | 5 | 59 | 47 |

The limit is unchanged. The remaining difference probably comes from the spare objects themselves, since that workload resends four entries a second. Another change of the histories can bring a seed over the limit again.
