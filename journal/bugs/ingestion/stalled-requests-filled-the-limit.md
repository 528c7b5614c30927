# One tenant's stalled requests made a node refuse every request

**Found by** an independent tester (a model), on stress.

**How it showed.** With 8,200 HTTP/2 pushes that sent no body, other tenants, `/ready` and `/metrics` got 503 for a minute.

**Cause.** One limit on requests covered all tenants and routes, and stalled clients were closed only at the limit on connections.

**Fix.** A tenant gets three quarters of the limit. Near the limit, connections whose requests have stalled for 2 s are closed. `/ready`,
`/metrics` and `/admin/` are never refused.

**Test.** `TestOneTenantCannotFillTheRequestLimit`, `TestStalledRequestsOfSeveralTenantsYieldToActiveOnes` and
`TestReadinessAnswersAtTheRequestLimit` in `internal/httpserver`.

**Cost.** A node's only tenant gets 429 at 6,144 concurrent requests for each GiB, where it got 503 at 8,192.
