# The range functions and passes of one query saw different snapshots

**Found by** a developer (a model), and reproduced by an independent tester (a model), on known bugs.

**How it showed.** Beside pushes, 48 of 83 ratios that are 1 in every state lay between 0.2 and 1.1.

**Cause.** Each leaf, pass and part listed the replicas itself, and each had its own cutoff of the retention.

**Fix.** Such a query opens a `snapshot.View`: one listing and one manifest, from which all its trackers select. A shared first snapshot alone is not enough, because the object that replaces a record
also has later entries. So a replan restarts the whole query. A filter on arrivals was rejected: summaries and roll-ups have none, and a push can be stored long after its arrival.

A restart must not meet new records each time. A replan already dropped them, except in a partition that had lost a level-0 section. It now drops those too if the new manifest names that section, and keeps
all if the manifest is older than the previous one.

**A regression.** A second independent tester (a model) found that the restart made a query of 70% of its timeout fail in 9 of 12 tries beside 100 lines/s, and that the discarded scan counted toward
`max_query_bytes`. The range is now cut at its first record. All leaves scan the later part first, and only that is repeated. Discarded scans leave the statistics.

**Cost.** A query with several range functions scans two parts. Backdated pushes widen the repeated part, and a query in passes starts again altogether. A query with one range function is unchanged.

**Tests.** `TestRangeFunctionsAndPassesSeeOneSnapshot` pushes after each listing, and moves the data under the query. `TestFlushDuringARatioRepeatsNoScanOfOlderObjects`.

**Still open.** Those two restarts. `TestFlushRepeatsNoScanOfAQueryInPassesOrBesideBackdatedPushes` is expected to fail: a flush raises the reads of objects from 10 to 18, and from about 14 to 22.
A fix needs replicas that keep the listed records until the query ends.
