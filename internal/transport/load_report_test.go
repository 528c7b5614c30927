package transport_test

import (
	"slices"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/transport"
	"ringlog/internal/transport/transporttest"
)

func TestRepliesCarryEachNewLoadReport(t *testing.T) {
	server, client := startEchoServer(t, transport.ServerConfig{}), transporttest.StartClient(t, transport.ClientConfig{})
	var observed []uint32
	client.SetLoadObserver(func(_ model.Peer, report uint32) { observed = append(observed, report) })
	for _, report := range []uint32{0, 7, 7, 1 << 31} {
		server.SetLoadReport(report)
		if _, err := client.Call(t.Context(), server.GetPeer(), methodEcho); err != nil {
			t.Fatal(err)
		}
	}
	if expected := []uint32{7, 1 << 31}; !slices.Equal(observed, expected) {
		t.Errorf("expected the reports %v, actual %v", expected, observed)
	}
}
