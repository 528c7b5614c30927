# New and idle tenants cost more requests and time than they needed

**A 404 took up to 200 ms.** The S3 library sleeps after each error of its transport, even if no attempt follows, and the endpoint reported
every 404 as such an error. A tenant without a manifest paid that in each search. It showed only when a trial of shared objects made
such tenants common. The endpoint now passes a verified 404 on as a response. On `small` with 2,000 new tenants and 20 ms of bucket latency, the p90
of searches fell from 243 to 74 ms, and their p99 from 279 to 96 ms (one run each). Setting the library's delay to 0 was rejected, since it would also
shorten the outage that five attempts outlast. A failed conditional PUT still has that delay.

**An idle compaction pass read three objects for each tenant:** its root, the settings, and its version marker whenever any published level-0 object
awaited its deletion. It now reads the root. The node's copy of the settings decides whether there is work, and only the stored settings expire
anything. A pass deletes only the level-0 objects that an earlier one has seen, so those of a crashed publisher stay for one more interval.

**Left as they are.** Each saving would remove evidence against a rare fault, for very little money.

| Requests | Price | What they protect |
| --- | --- | --- |
| 3 listings for a new tenant | $0.45 for 30,000 tenants, once | Two show that it is new and not damaged, even after one false 404. The third finds deferred sections whose marker was lost |
| A read of every marker when a retention is lengthened | $0.0024 for 6,000 reads | A level-0 object may be the only copy of a missing deferred section. Skipping the deletion unless the root records an expiry fails after a rebuild of the root |
