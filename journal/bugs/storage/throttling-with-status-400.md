# A `ThrottlingException` ended a starting node

**Found by** an independent tester (a model), on assumptions about outside services.

**How it showed.** One such response made a starting node exit, and gave queries 500.

**Cause.** Only 429 and `SlowDown` counted as throttling, and other 4xx codes as permanent.

**Fix.** The throttling codes of the S3 client libraries count with any status.

**Tests.** `TestThrottlingWithStatus400IsRetried`.
