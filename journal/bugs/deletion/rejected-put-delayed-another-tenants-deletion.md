# One tenant's rejected PUTs delayed another's delete request by 45 s

**Found by** an independent tester (a model), on billing and deletion. The bucket rejected the PUTs of one tenant, and a second had a late copy of expired lines. The request of a
third took 52.5 s instead of 6.5 s, and a failing usage report 48.7 s instead of 3.6 s.

**Cause.** A forced publication now [hides late copies first](early-copy-of-expired-lines-returns.md), which publishes all acknowledged lines. That step was retried for 45 s after
any failure but damage.

**Fix.** A rejected request ends the retries after 0.5 s, like damage. On real processes under other load, the request took 10.4 s and the report 7.7 s (one run each).

**Cost.** If the rejection lasts longer than that, the copy is stored without its deletion, and a longer retention can return it until the next compaction.

**Test.** `TestHideLateCopiesRetriesARejectedRequestOnlyBriefly`.
