package transport_test

import (
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"ringlog/internal/model"
	"ringlog/internal/transport"
	"ringlog/internal/transport/transporttest"
)

func TestBytesAreCountedByZone(t *testing.T) {
	registry := prometheus.NewPedanticRegistry()
	client := transporttest.StartClient(t, transport.ClientConfig{Registerer: registry})
	client.SetZoneCheck(func(id model.NodeID) bool { return id == "distant" })
	for id, requestBytes := range map[model.NodeID]int{"near": 30, "distant": 480} {
		peer := startEchoServer(t, transport.ServerConfig{NodeID: id}).GetPeer()
		if _, err := client.Call(t.Context(), peer, methodEcho, make([]byte, requestBytes)); err != nil {
			t.Fatal(err)
		}
	}
	expected := `# HELP ringlog_rpc_bytes_total Bytes of this node's requests and their replies, without TLS and TCP. zone is same or other.
# TYPE ringlog_rpc_bytes_total counter
ringlog_rpc_bytes_total{method="1",zone="other"} 1000
ringlog_rpc_bytes_total{method="1",zone="same"} 100
`
	if err := testutil.GatherAndCompare(registry, strings.NewReader(expected), "ringlog_rpc_bytes_total"); err != nil {
		t.Error(err)
	}
}
