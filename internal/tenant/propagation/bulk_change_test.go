package propagation

import (
	"fmt"
	"testing"
	"testing/synctest"

	"ringlog/internal/tenant"
)

// The delay of a request is the time to decode the tokens. Simulated time omits that, so the test counts them.
func TestRequestDoesNotWaitForTheLoadOfNewTokens(t *testing.T) {
	const tokenCount = 1000
	synctest.Test(t, func(t *testing.T) {
		_, processes := startCluster(t, 3, 1)
		outdated := processes[2]
		requireNoError(t, outdated.serveRequest())
		var requests []tenant.TokenRequest
		for index := range tokenCount {
			requests = append(requests, tenant.TokenRequest{Tenant: fmt.Sprint("new-", index), Scopes: []tenant.Scope{tenant.ScopeRead}})
		}
		tokens, err := processes[0].settings.CreateTokens(t.Context(), requests)
		requireNoError(t, err)
		requireNoError(t, processes[1].settings.Refresh(t.Context()))
		countLoadedTokens := func() (count int) {
			for _, token := range tokens {
				if outdated.settings.GetToken(token.ID).ID != "" {
					count++
				}
			}
			return count
		}
		if count := countLoadedTokens(); count > 0 {
			t.Fatalf("the node has loaded %d tokens before the request, expected none", count)
		}
		requireNoError(t, outdated.serveRequest())
		if count := countLoadedTokens(); count > 0 {
			t.Errorf("a request that needs no new token has waited for the load of %d", count)
		}
	})
}
