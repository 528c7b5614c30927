package transport

import (
	"context"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/status"
)

// delayedPeer is a client with a server in the same synctest bubble. The requests of each wire class can be held back.
type delayedPeer struct {
	client *Client
	peer   model.Peer

	mutex       sync.Mutex
	resumeTimes [classCount]time.Time
}

type delayedConnection struct {
	net.Conn
	owner *delayedPeer
	// class is read from the preface, which is the first write.
	class  *Class
	closed chan struct{}
}

func (c *delayedConnection) Write(data []byte) (int, error) {
	if c.class == nil {
		c.class = new(Class(data[len(protocolMagic)+1]))
	}
	c.owner.mutex.Lock()
	resumeTime := c.owner.resumeTimes[*c.class]
	c.owner.mutex.Unlock()
	select {
	case <-time.After(time.Until(resumeTime)):
	case <-c.closed:
	}
	return c.Conn.Write(data)
}

func (c *delayedConnection) Close() error {
	close(c.closed)
	return c.Conn.Close()
}

// runWithDelayedPeer has connected each of methods before test starts. Their handlers reply at once.
func runWithDelayedPeer(t *testing.T, test func(*testing.T, *delayedPeer), methods ...Method) {
	synctest.Test(t, func(t *testing.T) {
		server := require.Value(Listen(ServerConfig{NodeID: "peer", ListenAddress: "127.0.0.1:0"}))
		defer server.Close()
		p := &delayedPeer{peer: server.GetPeer()}
		p.client = NewClient(ClientConfig{Dial: func(context.Context, string) (net.Conn, error) {
			clientEnd, serverEnd := net.Pipe()
			go server.serveSocket(serverEnd)
			return &delayedConnection{Conn: clientEnd, owner: p, closed: make(chan struct{})}, nil
		}})
		defer p.client.Close()
		for _, method := range methods {
			server.HandleAsync(method, func(_ []byte, reply func([]byte, error)) { reply(nil, nil) })
			require.Value(p.client.Call(t.Context(), p.peer, method))
		}
		time.Sleep(time.Second)
		test(t, p)
	})
}

func (p *delayedPeer) delayRequests(delay time.Duration, classes ...Class) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, class := range classes {
		p.resumeTimes[class] = time.Now().Add(delay)
	}
}

// measureCall returns the duration of a call, and the time after which the peer was first unhealthy, or 0.
func (p *delayedPeer) measureCall(t *testing.T, method Method) (duration, unhealthyAfter time.Duration, err error) {
	start, result := time.Now(), make(chan error)
	go func() {
		_, err := p.client.CallIfHealthy(t.Context(), p.peer, method)
		result <- err
	}()
	for {
		select {
		case err := <-result:
			return time.Since(start), unhealthyAfter, err
		case <-time.After(7 * time.Millisecond):
			if unhealthyAfter == 0 && !p.client.IsHealthy(p.peer) {
				unhealthyAfter = time.Since(start).Truncate(watchdogInterval)
			}
		}
	}
}

func TestCongestedConnectionKeepsPeerHealthy(t *testing.T) {
	runWithDelayedPeer(t, func(t *testing.T, p *delayedPeer) {
		p.delayRequests(9*time.Second, ClassWrite)
		_, unhealthyAfter, err := p.measureCall(t, MethodAppend)
		require.NoError(t, err)
		require.Equal(t, 0, unhealthyAfter)
	}, MethodAppend)
}

func TestSuspicionCancelsNoCall(t *testing.T) {
	runWithDelayedPeer(t, func(t *testing.T, p *delayedPeer) {
		p.delayRequests(3*time.Second, ClassControl, ClassBulk)
		_, unhealthyAfter, err := p.measureCall(t, MethodOffer)
		require.NoError(t, err)
		require.Equal(t, time.Second, unhealthyAfter)
	}, MethodOffer)
}

func TestSilentPeerFailsRunningCallsAfterFourSecondsAndNewOnesSoon(t *testing.T) {
	runWithDelayedPeer(t, func(t *testing.T, p *delayedPeer) {
		p.delayRequests(time.Hour, ClassControl, ClassWrite, ClassBulk)
		duration, _, err := p.measureCall(t, MethodAppend)
		require.ErrorCode(t, err, status.Unavailable)
		require.Equal(t, 4*time.Second, duration)
		duration, _, err = p.measureCall(t, MethodOffer)
		require.ErrorContains(t, err, "does not respond")
		require.Equal(t, recoveryTimeout, duration)
	}, MethodAppend, MethodProbeLoad)
}

func TestStalledExcessConnectionIsReplacedWithoutAVerdict(t *testing.T) {
	runWithDelayedPeer(t, func(t *testing.T, p *delayedPeer) {
		p.delayRequests(15*time.Second, ClassWrite)
		duration, _, err := p.measureCall(t, MethodAppendExcess)
		require.ErrorCode(t, err, status.Unavailable)
		require.Equal(t, 10*time.Second, duration)
		time.Sleep(time.Second)
		_, unhealthyAfter, err := p.measureCall(t, MethodAppendExcess)
		require.NoError(t, err)
		require.Equal(t, 0, unhealthyAfter)
	}, MethodAppendExcess)
}
