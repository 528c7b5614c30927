package recent

import (
	"testing"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/peer"
	"ringlog/internal/require"
)

func TestNewCopiesOfLargeTenantsNeedNoDisk(t *testing.T) {
	service := New(Config{
		Peers: peer.NewNodes(func(model.Peer) bool { return true }), BufferBytes: 1 << 20,
		ListFurtherHolders: func(tenant string) []model.Peer { return map[string][]model.Peer{"large": {{}}}[tenant] },
	})
	for tenant, expected := range map[string]string{"large": "page", "small": ""} {
		stored := catalog.Copy{Tenant: tenant, Key: tenant + "/key", Data: []byte("page")}
		require.Equal(t, false, require.Value(service.handleStoreCopy(t.Context(), stored)))
		require.Equal(t, expected, string(require.Value(service.handleReadCopy(t.Context(), stored.Key))))
	}
}
