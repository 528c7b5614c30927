# CI failed without a product bug

**Found by** an independent reviewer (a model), on CI and tests.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Three lint findings on lines with `nolint` comments | golangci-lint's shared cache held results of deleted checkouts, whose comments it could no longer read | `.ci/run` keeps the cache in the checkout |
| `parallel golangci-lint is running` | A lock for the whole machine | `--allow-parallel-runners` |
| `bind: address already in use` | Four tests chose a port by closing a listener, and `FindFreeBasePort` reserved nothing across processes | Each assigned port is held as a UDP socket until the test process ends. `TestAssignedPortIsSkippedWhileNothingListensOnIt` |
| `test timed out after 10m0s` on one core | The end-to-end tests mostly wait, but ran `GOMAXPROCS` at a time | At least four at a time, and `-timeout 30m` |
| Servers outlived a test timeout | No parent-death signal | `localcluster.StartCommand` for each long-lived child. The signal follows the starting *thread*: the first attempt set it from any thread, and a launcher was killed when that thread exited (`TestChildOutlivesTheThreadThatRequestedIt`) |
| One failed download ended the run | No retry | Three attempts |
| The race detector never saw the querier's scatter | `internal/query` does not import `sync` | It is named in `.ci/run` |
| A cached pass hid an unreliable test | The test cache | `-count=1` |

A lock file for each port range was the alternative. A socket needs no cleanup, and belongs to the same network namespace as the port.
