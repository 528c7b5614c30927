# A gateway's wrong `Date` header made the bucket unusable

**Found by** an independent tester (a model), on earlier leads (storage-leads/L11).

**How it showed.** Every request got `RequestTimeTooSkewed`, although the store and the nodes agreed.

**Cause.** Requests were always signed with the time of the last `Date`.

**Fix.** After that refusal, the retry is signed with the other of the two times, the header's or the node's, and the one that
works stays.

**Tests.** `TestWrongDateOfAGatewayFailsNoRequest`.
