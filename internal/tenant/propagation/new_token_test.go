package propagation

import (
	"context"
	"testing"
	"testing/synctest"

	"ringlog/internal/tenant"
)

// Most of the 12 nodes share no partition with the one that commits the token.
func TestNewTokenIsKnownToNodesWithoutTheBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, processes := startCluster(t, 12, 1)
		creator, others := processes[0], processes[1:]
		c.setFault(fault{lacksBucket: true}, others...)
		committer := tenant.NewCommitter(tenant.CommitterConfig{
			Registry: creator.settings, ConfirmChanges: creator.service.ConfirmChanges,
			Forward: func(context.Context, []byte) ([]byte, error) { return nil, tenant.ErrNotForwarded },
		})
		_, err := committer.CreateTokens(t.Context(), []tenant.TokenRequest{{Tenant: "acme", Scopes: []tenant.Scope{tenant.ScopeRead}}})
		requireNoError(t, err)
		for _, p := range others {
			requireNoError(t, p.serveRequest())
			if actual, expected := p.settings.GetVersion(), creator.settings.GetVersion(); actual < expected {
				t.Errorf("%s serves a request with version %d, but the token is in version %d", p.peer.ID, actual, expected)
			}
		}
	})
}
