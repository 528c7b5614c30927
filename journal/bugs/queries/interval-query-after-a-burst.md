# After one burst, a log query with `interval` timed out

**Found by** an independent tester (a model), who adapted public bug reports.

**How it showed.** 30,000 lines within a second, then four a second: `interval=1s&limit=30000` got 504. Without the burst it
took under a second.

**Cause.** Once a page lay within one interval, the query searched for each further entry separately, to the end.

**Fix.** After eight such searches it reads a page again. The number doubles each time that the page is still too dense.

**Test.** `TestIntervalQueryReadsPagesAgainAfterABurst`.

**Cost.** Over data that is dense throughout, a query reads one unneeded page for each doubling.
