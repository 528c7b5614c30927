package node

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"ringlog/internal/knownbug"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/transport"
	"ringlog/internal/transport/transporttest"
	"ringlog/internal/wait/waittest"
)

func TestStalledReplicaDoesNotBlockACallToAll(t *testing.T) {
	t.Parallel()
	members := ringtest.NewNodes(5)
	for index, member := range members {
		server, _ := transporttest.Start(t, member.ID)
		members[index].RPCAddress = server.GetAddress()
		server.Handle(transport.MethodFlush, func(ctx context.Context, _ []byte) ([]byte, error) {
			if index == 0 {
				<-ctx.Done()
			}
			return nil, ctx.Err()
		})
	}
	s := &services{client: transporttest.StartClient(t, transport.ClientConfig{})}
	responses, failures := s.callReplicas(t.Context(), ringtest.NewRing(t, members), transport.MethodFlush)
	if len(responses) != len(members)-1 || failures[members[0].ID] == nil {
		t.Errorf("expected only %s to fail, actual %v", members[0].ID, failures)
	}
}

func TestOperatorCallsReachANodeThatHasJustRestarted(t *testing.T) {
	t.Parallel()
	// After so many refused connections, the client delays its next attempt by hundreds of milliseconds.
	const refusedDialCount = 7
	for name, call := range map[string]func(context.Context, *services, []ring.Node) error{
		"settings": func(ctx context.Context, s *services, members []ring.Node) error {
			return s.sendSettingsRequest(ctx, members, settingsRequest{}, func(_ settingsResponse, err error) error { return err })
		},
		"flush": func(ctx context.Context, s *services, members []ring.Node) error {
			_, failures := s.callNodes(ctx, members, transport.MethodFlush)
			return failures[members[0].ID]
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			members := ringtest.NewNodes(1)
			server, _ := transporttest.Start(t, members[0].ID)
			members[0].RPCAddress = server.GetAddress()
			server.Handle(transport.MethodFlush, func(context.Context, []byte) ([]byte, error) { return nil, nil })
			transport.HandleTyped(server, transport.MethodRefreshSettings, func(context.Context, settingsRequest) (settingsResponse, error) { return settingsResponse{}, nil })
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

func TestChangeOfTheSettingsReachesANodeWhoseNetworkHasJustHealed(t *testing.T) {
	t.Parallel()
	members := ringtest.NewNodes(1)
	server, _ := transporttest.Start(t, members[0].ID)
	members[0].RPCAddress = server.GetAddress()
	transport.HandleTyped(server, transport.MethodRefreshSettings, func(context.Context, settingsRequest) (settingsResponse, error) { return settingsResponse{}, nil })
	announceAfterHeal := func() error {
		var isHealed atomic.Bool
		s := &services{client: transporttest.StartClient(t, transport.ClientConfig{Dial: func(ctx context.Context, address string) (net.Conn, error) {
			if !isHealed.Load() {
				<-ctx.Done()
			}
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}})}
		announce := func() error {
			return s.sendSettingsRequest(t.Context(), members, settingsRequest{}, func(_ settingsResponse, err error) error { return err })
		}
		if announce() == nil {
			t.Fatal("expected the call before the heal to fail")
		}
		isHealed.Store(true)
		return announce()
	}
	knownbug.Expect(t, "A change of the settings can miss a node just after a heal", func() (err error) {
		// On a starved machine, the hanging connection attempt may end between the two calls.
		for attempt := 0; attempt < 5 && err == nil; attempt++ {
			err = announceAfterHeal()
		}
		return err
	})
}
