# Requests went to another Amazon host than the configured one

**Found by** an independent tester (a model), by reading the S3 library.

**How it showed.** With `endpoint=https://s3.eu-west-1.amazonaws.com`, requests went to `s3.dualstack.eu-west-1.amazonaws.com`, which an allowlist or a private DNS name
for the configured host does not cover. For a region that is newer than the library, they went to `us-east-1`, with the other region's signature. Both were
seen in the requests of a client without a network, and not on Amazon S3.

**Cause.** The library replaces every Amazon host from its table of regions, prefers the dual-stack host, and falls back to `us-east-1`.

**Fix.** An endpoint of the bucket's region is used as it is written. The library still chooses the regional host for `s3.amazonaws.com`, or if `region` names another
region, but a dual-stack one only if the endpoint is one.

**Test.** `TestRequestsGoToTheConfiguredAmazonEndpoint`.

**Cost.** A network with only IPv6 must now name `s3.dualstack.REGION.amazonaws.com`.
