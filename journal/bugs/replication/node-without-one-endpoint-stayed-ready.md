# A node without one endpoint of the bucket stayed ready

**Found by** an independent tester (a model), on [the readiness of a node without the bucket](node-without-the-bucket-missed-the-ring.md).

**How it showed.** The bucket had two endpoints, and one node was cut from one. It was ready, and answered 503 for 2 of 6 tenants, which its peers served.

**Cause.** The probe succeeded as soon as one endpoint answered. It also began only when the settings were unreadable, which may be on another endpoint.

**Fix.** With several endpoints, a node reads each of them every 2 s. If one fails, it compares itself with its peers by a probe that needs every endpoint.

**Test.** `TestNodeWithoutOneEndpointOfTheBucketIsUnready`. The tester's script passes.

**Cost.** That read, for buckets with several endpoints. The fix needs cluster version 2: a peer of the previous release would pass the probe during an outage of one endpoint.
