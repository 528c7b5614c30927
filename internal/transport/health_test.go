package transport_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/model"
	"ringlog/internal/slowtest"
	"ringlog/internal/status"
	"ringlog/internal/transport"
	"ringlog/internal/transport/transporttest"
)

// faultyNetwork dials connections that silently and permanently stop delivering, in one or both directions, if they
// are used while the network is partitioned.
type faultyNetwork struct {
	blocksRequests, dropsReplies atomic.Bool
	dialCount, closeCount        atomic.Int64
}

type faultyConnection struct {
	net.Conn
	network *faultyNetwork
	closed  chan struct{}
}

func (n *faultyNetwork) dial(ctx context.Context, address string) (net.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	n.dialCount.Add(1)
	return &faultyConnection{socket, n, make(chan struct{})}, nil
}

func (c *faultyConnection) Write(data []byte) (int, error) {
	if c.network.blocksRequests.Load() {
		<-c.closed
	}
	return c.Conn.Write(data)
}

func (c *faultyConnection) Read(data []byte) (int, error) {
	size, err := c.Conn.Read(data)
	if c.network.dropsReplies.Load() {
		<-c.closed
		return 0, net.ErrClosed
	}
	return size, err
}

func (c *faultyConnection) Close() error {
	defer close(c.closed)
	c.network.closeCount.Add(1)
	return c.Conn.Close()
}

func startFaultyPair(t *testing.T, config transport.ClientConfig) (model.Peer, *transport.Client, *faultyNetwork) {
	t.Parallel()
	network := &faultyNetwork{}
	config.Dial = network.dial
	peer, client := startEchoServer(t, transport.ServerConfig{}).GetPeer(), transporttest.StartClient(t, config)
	assertEcho(t, client, peer)
	return peer, client, network
}

func assertEcho(t *testing.T, client *transport.Client, peer model.Peer) {
	t.Helper()
	if actual, err := client.Call(t.Context(), peer, methodEchoAsync, []byte("echo")); string(actual) != "echo" {
		t.Fatalf("expected an echo, actual %q, %v", actual, err)
	}
}

func TestOneWayPartitionIsDetectedAndHealsByProbing(t *testing.T) {
	slowtest.SkipIfShort(t)
	peer, client, network := startFaultyPair(t, transport.ClientConfig{})
	network.dropsReplies.Store(true)
	start := time.Now()
	_, err := sendAndWait(client, peer, methodEchoAsync, 10*time.Millisecond)
	assertCode(t, err, status.Timeout)
	waitUntil(t, "the peer is unhealthy", func() bool { return !client.IsHealthy(peer) })
	t.Logf("unhealthy after %v", time.Since(start))
	network.dropsReplies.Store(false)
	waitUntil(t, "the peer is healthy", func() bool { return client.IsHealthy(peer) })
	assertEcho(t, client, peer)
}

func TestQueueToStalledPeerIsBounded(t *testing.T) {
	slowtest.SkipIfShort(t)
	const messageBytes, messageCount, queuedCount = 100_000, 100, 10
	peer, client, network := startFaultyPair(t, transport.ClientConfig{MaxQueueBytes: queuedCount * messageBytes})
	network.blocksRequests.Store(true)
	var finishedCount atomic.Int64
	var finished sync.WaitGroup
	finished.Add(messageCount)
	for range messageCount {
		client.Send(peer, methodEchoAsync, time.Hour, func(_ []byte, err error) {
			if status.GetCode(err) != status.Unavailable {
				t.Errorf("expected an unavailable error, actual %v", err)
			}
			finishedCount.Add(1)
			finished.Done()
		}, make([]byte, messageBytes))
	}
	if actual := finishedCount.Load(); actual != messageCount-queuedCount {
		t.Errorf("expected %d immediate refusals, actual %d", messageCount-queuedCount, actual)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	_, err := client.Call(ctx, peer, methodEchoAsync)
	assertCode(t, err, status.Timeout)
	finished.Wait() // The queued requests fail with the silent connection, long before their timeout.
}

func TestCallWaitsForQueueSpace(t *testing.T) {
	peer, client, _ := startFaultyPair(t, transport.ClientConfig{MaxQueueBytes: 1})
	var callers sync.WaitGroup
	for range 20 {
		callers.Go(func() {
			if actual, err := client.Call(t.Context(), peer, methodEcho, make([]byte, 100_000)); len(actual) != 100_000 {
				t.Errorf("expected 100000 bytes, actual %d, %v", len(actual), err)
			}
		})
	}
	callers.Wait()
}

func TestSlowHandlerKeepsPeerHealthyAndConnectionOpen(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	server := startEchoServer(t, transport.ServerConfig{})
	client := transporttest.StartClient(t, transport.ClientConfig{IdleTimeout: 50 * time.Millisecond})
	server.Handle(methodTest, func(context.Context, []byte) ([]byte, error) {
		time.Sleep(4500 * time.Millisecond) // Longer than a silent connection stays open.
		return []byte("slow"), nil
	})
	if actual, err := client.Call(t.Context(), server.GetPeer(), methodTest); string(actual) != "slow" || !client.IsHealthy(server.GetPeer()) {
		t.Fatalf("expected a response from a healthy peer, actual %q, %v", actual, err)
	}
}

func TestRestartedPeerIsReconnected(t *testing.T) {
	t.Parallel()
	server := startEchoServer(t, transport.ServerConfig{ListenAddress: clustertest.FindFreeAddress(t)})
	peer, client := server.GetPeer(), transporttest.StartClient(t, transport.ClientConfig{})
	assertEcho(t, client, peer)
	server.Close()
	waitUntil(t, "the peer is unhealthy", func() bool { return !client.IsHealthy(peer) })
	_, err := client.Call(t.Context(), peer, methodEchoAsync)
	assertCode(t, err, status.Unavailable)
	startEchoServer(t, transport.ServerConfig{ListenAddress: peer.Address})
	waitUntil(t, "the peer is healthy", func() bool { return client.IsHealthy(peer) })
	assertEcho(t, client, peer)
}

func TestIdleConnectionIsClosedAndReopened(t *testing.T) {
	peer, client, network := startFaultyPair(t, transport.ClientConfig{IdleTimeout: 100 * time.Millisecond})
	waitUntil(t, "the connection is closed", func() bool { return network.closeCount.Load() == 1 })
	assertEcho(t, client, peer)
	if actual := network.dialCount.Load(); actual != 2 {
		t.Fatalf("expected 2 connections, actual %d", actual)
	}
	client.Close()
	_, err := client.Call(t.Context(), peer, methodEchoAsync)
	assertCode(t, err, status.Unavailable)
}
