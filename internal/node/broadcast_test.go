package node

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"ringlog/internal/ring"
	"ringlog/internal/ring/broadcast"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/transport"
	"ringlog/internal/transport/transporttest"
	"ringlog/internal/wait/waittest"
)

func TestOperatorCallsReachANodeThatHasJustRestarted(t *testing.T) {
	t.Parallel()
	// After so many refused connections, the client delays its next attempt by hundreds of milliseconds.
	const refusedDialCount = 7
	for name, call := range map[string]func(context.Context, *services, []ring.Node) error{
		"settings": func(ctx context.Context, s *services, members []ring.Node) error {
			return s.checkNodesStarted(ctx, members, 0)
		},
		"flush": func(ctx context.Context, s *services, members []ring.Node) error {
			_, failures := broadcast.CallNodes(ctx, s.client, members, transport.MethodFlush)
			return failures[members[0].ID]
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			members := ringtest.NewNodes(1)
			server, _ := transporttest.Start(t, members[0].ID)
			members[0].RPCAddress = server.GetAddress()
			server.Handle(transport.MethodFlush, func(context.Context, []byte) ([]byte, error) { return nil, nil })
			server.Handle(transport.MethodSettingsVote, func(context.Context, []byte) ([]byte, error) { return nil, nil })
			var dialCount atomic.Int64
			s := &services{client: transporttest.StartClient(t, transport.ClientConfig{Dial: func(ctx context.Context, address string) (net.Conn, error) {
				if dialCount.Add(1) <= refusedDialCount {
					return nil, syscall.ECONNREFUSED
				}
				return new(net.Dialer).DialContext(ctx, "tcp", address)
			}})}
			waittest.WaitUntil(t, time.Minute, "the last refused attempt has ended", func() bool {
				isLastAttempt := dialCount.Load() >= refusedDialCount
				_ = call(t.Context(), s, members)
				return isLastAttempt
			})
			if err := call(t.Context(), s, members); err != nil {
				t.Errorf("expected the call to reach the node, actual %v", err)
			}
		})
	}
}
