# A request searched for a quorum behind a slow replica

CI failed `TestSlowReplicaAddsLittleLatency`: a request took 20 ms instead of 3 ms. The test had passed in three complete runs. In 1,000
repetitions it failed 63 times, and the product was wrong.

A node whose last quorum did not include itself forgot that quorum once in 256 requests, to look for a cheaper one. The search could meet
the slow replica first. With that reply pending, each further peer waited the whole hedge delay of 25 ms, even after the previous peer had
answered.

The node now asks the peers of one of its own partitions beside the last voters, and it does not wait for an overdue reply before it asks
the next peer. The unchanged test passes 12,000 of 12,000 runs.

A few complete runs cannot find a test that fails once in 16. New tests are now repeated hundreds of times before they are committed.
