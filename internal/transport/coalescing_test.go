package transport_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/transport"
	"ringlog/internal/transport/transporttest"
)

type writeCountingSocket struct {
	net.Conn
	writeCount *atomic.Int64
}

func (s writeCountingSocket) Write(data []byte) (int, error) {
	s.writeCount.Add(1)
	return s.Conn.Write(data)
}

func TestLingeringRequestsShareOneEncryptedWrite(t *testing.T) {
	credentials := issueCredentials(t, "a")
	config := newTLSConfig(credentials.Certificate, credentials)
	peer := startEchoServer(t, transport.ServerConfig{NodeID: "a", TLS: config}).GetPeer()
	var writeCount atomic.Int64
	client := transporttest.StartClient(t, transport.ClientConfig{TLS: config, Dial: func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return writeCountingSocket{socket, &writeCount}, err
	}})
	const requestBytes = 50 << 10
	sendAll := func(lingerTimes ...time.Duration) {
		var replies sync.WaitGroup
		for _, linger := range lingerTimes {
			method := methodEchoAsync
			method.Linger = linger
			replies.Add(1)
			client.Send(peer, method, testTimeout, func(response []byte, err error) {
				if err != nil || len(response) != requestBytes {
					t.Errorf("expected a response of %d bytes, actual %d bytes and error %v", requestBytes, len(response), err)
				}
				replies.Done()
			}, make([]byte, requestBytes))
		}
		replies.Wait()
	}
	sendAll(time.Millisecond)
	// A ping, which a stall of the test causes, adds a write.
	waitUntil(t, "three requests take one write", func() bool {
		writeCount.Store(0)
		sendAll(time.Hour, time.Hour, 0)
		return writeCount.Load() == 1
	})
}
