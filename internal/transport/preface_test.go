package transport_test

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/transport"
	"ringlog/internal/transport/transporttest"
	"ringlog/internal/version"
)

func TestRequestForAnotherNodeOrClusterIsRefused(t *testing.T) {
	server := startEchoServer(t, transport.ServerConfig{ClusterID: "first", NodeID: "a"})
	var requestCount atomic.Int64
	server.Handle(methodTest, func(context.Context, []byte) ([]byte, error) {
		requestCount.Add(1)
		return nil, nil
	})
	actualPeer := server.GetPeer()
	previousPeer := model.Peer{ID: "b", Address: actualPeer.Address}
	assertRefused := func(client *transport.Client, peer model.Peer) {
		t.Helper()
		_, err := client.Call(t.Context(), peer, methodTest)
		assertCode(t, err, status.Unavailable)
		if !strings.Contains(err.Error(), `reached node "a" of cluster "first"`) || client.IsHealthy(peer) || requestCount.Load() != 0 {
			t.Fatalf("expected no request and an unhealthy peer, actual %d requests, error %v", requestCount.Load(), err)
		}
	}
	for _, local := range []*transport.Server{nil, server} {
		client := transporttest.StartClient(t, transport.ClientConfig{ClusterID: "first", Local: local})
		assertEcho(t, client, actualPeer)
		assertRefused(client, previousPeer)
		if !client.IsHealthy(actualPeer) {
			t.Fatal("expected the node that has the address to stay healthy")
		}
	}
	assertRefused(transporttest.StartClient(t, transport.ClientConfig{ClusterID: "second"}), actualPeer)
}

func TestClientOfVersion4IsRefusedAndLearnsTheVersion(t *testing.T) {
	server := startEchoServer(t, transport.ServerConfig{ClusterID: "c", NodeID: "a"})
	socket, err := net.Dial("tcp", server.GetAddress())
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	if _, err := io.WriteString(socket, "RLRPC\x04\x00\x01\x01ca"); err != nil {
		t.Fatal(err)
	}
	// The server closes the connection with unread bytes, so the read ends with a reset.
	if reply, _ := io.ReadAll(socket); string(reply) != "RLRPC\x05\x00\x01\x01ca\x02\x00\x03\x00\x00\x00" {
		t.Fatalf("expected a preface of version 5, actual %q", reply)
	}
}

func TestClusterVersionFencesAnEarlierRelease(t *testing.T) {
	for _, upgradedSide := range []string{"client", "server"} {
		t.Run(upgradedSide, func(t *testing.T) {
			gates := map[string]*version.Gate{upgradedSide: version.NewGate(version.Range{Min: 1, Max: version.Supported.Max + 1})}
			server := startEchoServer(t, transport.ServerConfig{Versions: gates["server"]})
			connected := transporttest.StartClient(t, transport.ClientConfig{Versions: gates["client"]})
			gates[upgradedSide].RaiseVersion(version.Supported.Max)
			assertEcho(t, connected, server.GetPeer())

			gates[upgradedSide].RaiseVersion(version.Supported.Max + 1)
			for _, client := range []*transport.Client{connected, transporttest.StartClient(t, transport.ClientConfig{Versions: gates["client"]})} {
				_, err := client.Call(t.Context(), server.GetPeer(), methodEchoAsync)
				assertCode(t, err, status.Unavailable)
				waitUntil(t, "the client knows the cause", func() bool { return errors.Is(client.CheckPeerVersions(), version.ErrUnsupportedCluster) })
			}
		})
	}
}
