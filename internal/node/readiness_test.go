package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/require"
	"ringlog/internal/ring"
	"ringlog/internal/ring/membership"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/tenant/propagation"
	"ringlog/internal/transport"
)

// newStartedServices returns the services of a node without replicas that passes checkStart. It opens no connection: its one
// reachable peer is the local server of its client.
func newStartedServices(t *testing.T, store *buckettest.Memory) *services {
	nodes, logger := ringtest.NewNodes(4), slog.New(slog.DiscardHandler)
	peer := require.Value(transport.Listen(transport.ServerConfig{ClusterID: "test", NodeID: nodes[0].ID, ListenAddress: "127.0.0.1:0", Logger: logger}))
	t.Cleanup(peer.Close)
	transport.HandleTyped(peer, transport.MethodProbeBack, func(context.Context, map[int]any) (map[int]bool, error) {
		const isReachedKey = 1
		return map[int]bool{isReachedKey: true}, nil
	})
	client := transport.NewClient(transport.ClientConfig{
		ClusterID: "test", Local: peer, Logger: logger,
		Dial: func(context.Context, string) (net.Conn, error) { return nil, errors.New("injected dial failure") },
	})
	t.Cleanup(client.Close)
	nodes[0].RPCAddress, nodes[3].Roles = peer.GetAddress(), ring.AllRoles&^ring.RoleIngester
	require.Value(ring.Write(t.Context(), store, ring.Stored{}, ringtest.NewRing(t, nodes)))
	rings := membership.New(membership.Config{Bucket: store, Node: nodes[3], Client: client})
	return &services{
		identity: nodes[3], logger: logger, rings: rings, propagation: &propagation.Service{},
		connectivity: membership.NewConnectivity(rings, "token", nil),
	}
}

func TestRecoveryDelaysTheFirstReadinessByAtMost15Seconds(t *testing.T) {
	for recoveryDuration, expectedDelay := range map[time.Duration]time.Duration{7 * time.Second: 7 * time.Second, time.Hour: 15 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			store := buckettest.NewMemory()
			s := newStartedServices(t, store)
			setRecovering := func(isRecovering bool) {
				require.Value(ring.Update(t.Context(), store, func(state *ring.State) error {
					state.Recovering = isRecovering
					return nil
				}))
				require.NoError(t, s.rings.Refresh(t.Context()))
			}
			setRecovering(true)
			defer time.AfterFunc(recoveryDuration, func() { setRecovering(false) }).Stop()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			startTime := time.Now()
			require.NoError(t, s.waitUntilReady(ctx))
			require.NoError(t, *s.readiness.startError.Load())
			if delay := time.Since(startTime); delay < expectedDelay || delay > expectedDelay+time.Second {
				t.Errorf("with a recovery of %s, the node is ready after %s, expected %s", recoveryDuration, delay, expectedDelay)
			}
		})
	}
}

// A replica that resumes from a pause reports a dead peer as reachable for up to 3 s.
func TestOnlyALastingLackOfARequiredLinkEndsReadiness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lacksLink, isUnready atomic.Bool
		go watchCondition(t.Context(), &isUnready, func(context.Context) bool { return lacksLink.Load() })
		for _, step := range []struct {
			lacksLink, expectsUnready bool
			duration                  time.Duration
		}{{true, false, 4 * time.Second}, {false, false, time.Second}, {true, false, 4 * time.Second}, {true, true, 2 * time.Second}, {false, false, time.Second}} {
			lacksLink.Store(step.lacksLink)
			time.Sleep(step.duration)
			synctest.Wait()
			require.Equal(t, step.expectsUnready, isUnready.Load())
		}
	})
}
