# Several tenants together filled a node's request limit

**Found by** a developer (a model), after the [fix for one tenant](stalled-requests-filled-the-limit.md).

**How it showed.** 30 tenants with 3,000 stalled HTTP/2 uploads made a node of 256 MiB refuse 34 of another tenant's 51 pushes.

**Cause.** Each tenant could have three quarters of the limit, so two could have all of it.

**Fix.** In the last eighth of the limit, a tenant is admitted only while it has fewer requests than an eighth of those that are
free. A tenant without a request is refused only at the limit. To reach that at 256 MiB, over 30 further tenants must each hold all
the requests that they are allowed.

**Result.** While 30 tenants opened 36,000 stalled uploads, a bystander got 503 for 72 of 84 pushes before, and for none of 35 after.

**Test.** `TestRequestsOfManyTenantsLeaveRoomForAnother` in `internal/httpserver`.

**Cost.** A tenant with many requests gets 503 at seven eighths of the limit.
