package quorum

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"ringlog/internal/model"
	"ringlog/internal/transport"
)

// Reply is one replica's answer to a request.
type Reply struct {
	rank     int
	response []byte
	err      error
}

// Environment performs the I/O and the waiting of a Client.
type Environment interface {
	// Now returns a monotonic time. Safety does not depend on it.
	Now() time.Time
	// Send, IsHealthy and Reconnect have the contracts of transport.Client.
	Send(peer model.Peer, method transport.Method, timeout time.Duration, done func(response []byte, err error), parts ...[]byte)
	IsHealthy(peer model.Peer) bool
	Reconnect(peer model.Peer)
	// Receive waits for an element of replies, which only the callbacks of Send fill. It reports false once ctx has
	// ended or timeout has passed. A timeout of 0 is unlimited.
	Receive(ctx context.Context, replies <-chan Reply, timeout time.Duration) (Reply, bool)
	// RunTasks calls task concurrently for each index below count, and returns the first error, which also ends the
	// context of the other calls.
	RunTasks(ctx context.Context, count int, task func(ctx context.Context, index int) error) error
}

// systemEnvironment is the Environment of a production process.
type systemEnvironment struct{ *transport.Client }

func (systemEnvironment) Now() time.Time { return time.Now() }

func (systemEnvironment) Receive(ctx context.Context, replies <-chan Reply, timeout time.Duration) (Reply, bool) {
	var expiry <-chan time.Time
	if timeout > 0 {
		expiry = time.After(timeout)
	}
	select {
	case reply := <-replies:
		return reply, true
	case <-expiry:
	case <-ctx.Done():
	}
	return Reply{}, false
}

func (systemEnvironment) RunTasks(ctx context.Context, count int, task func(context.Context, int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for index := range count {
		group.Go(func() error { return task(ctx, index) })
	}
	return group.Wait()
}
