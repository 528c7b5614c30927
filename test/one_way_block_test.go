package test

import (
	"context"
	"io"
	"net"
	"testing"

	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
)

// forwardConnections connects each client of listener to target, until ctx ends.
func forwardConnections(ctx context.Context, listener net.Listener, target string) {
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		inbound, err := listener.Accept()
		if err != nil {
			return
		}
		outbound, err := net.Dial("tcp", target)
		if err != nil {
			inbound.Close()
			continue
		}
		closeBoth := func() {
			inbound.Close()
			outbound.Close()
		}
		context.AfterFunc(ctx, closeBoth)
		for _, ends := range [][2]net.Conn{{inbound, outbound}, {outbound, inbound}} {
			go func() {
				defer closeBoth()
				_, _ = io.Copy(ends[0], ends[1]) // An error ends the connection, as it would without the proxy.
			}()
		}
	}
}

func TestNodeThatAcceptsNoConnectionBecomesUnready(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	rpcAddress := clustertest.FindFreeAddress(t)
	listener, err := net.Listen("tcp", clustertest.FindFreeAddress(t))
	requireNoError(t, err)
	proxyContext, blockInbound := context.WithCancel(t.Context())
	defer blockInbound()
	go forwardConnections(proxyContext, listener, rpcAddress)
	cluster.addNodes(t, 1, "--rpc-addr", rpcAddress, "--advertise-addr", listener.Addr().String())
	cluster.waitForStableRing(t, 4)
	blockInbound()
	waitUntilUnready(t, cluster.Nodes[3], "accepts no RPC connection")
}
