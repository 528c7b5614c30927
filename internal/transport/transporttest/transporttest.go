// Package transporttest starts RPC endpoints for tests.
package transporttest

import (
	"cmp"
	"fmt"
	"os"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/transport"
)

// Start returns a running server on a free loopback port, and the client of the same node. Both are closed when the
// test ends.
func Start(t testing.TB, node model.NodeID) (*transport.Server, *transport.Client) {
	t.Helper()
	server := StartServer(t, transport.ServerConfig{NodeID: node, ListenAddress: "127.0.0.1:0"})
	return server, StartClient(t, transport.ClientConfig{Local: server})
}

// GetClusterID returns the default ClusterID, which no other running test has. With it, a call for a closed server cannot reach a server
// of another test that has the same node ID and has since been assigned the port.
func GetClusterID(t testing.TB) string { return fmt.Sprintf("%d-%p", os.Getpid(), t) }

// StartServer returns a running server, which is closed when the test ends.
func StartServer(t testing.TB, config transport.ServerConfig) *transport.Server {
	t.Helper()
	config.ClusterID = cmp.Or(config.ClusterID, GetClusterID(t))
	server, err := transport.Listen(config)
	if err != nil {
		t.Fatal(err)
	}
	result := make(chan error, 1)
	go func() { result <- server.Run(t.Context()) }()
	t.Cleanup(func() {
		if err := <-result; err != nil {
			t.Error(err)
		}
	})
	return server
}

// StartClient returns a client, which is closed when the test ends.
func StartClient(t testing.TB, config transport.ClientConfig) *transport.Client {
	config.ClusterID = cmp.Or(config.ClusterID, GetClusterID(t))
	client := transport.NewClient(config)
	t.Cleanup(client.Close)
	return client
}
