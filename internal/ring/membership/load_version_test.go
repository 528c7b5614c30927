package membership

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/bucket/document"
	"ringlog/internal/require"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/transport"
	"ringlog/internal/transport/transporttest"
	"ringlog/internal/wait/waittest"
)

// startOutdatedService returns a service that has read ring version 1 from its bucket. Its two peers serve version 2, which has the
// changes of modify.
func startOutdatedService(t *testing.T, modify func(*ring.State)) (*Service, *buckettest.Memory) {
	store, nodes := buckettest.NewMemory(), ringtest.NewNodes(3)
	var services []*Service
	for index := range nodes {
		var server *transport.Server
		config := Config{Bucket: store}
		server, config.Client = transporttest.Start(t, nodes[index].ID)
		nodes[index].RPCAddress = server.GetAddress()
		config.Node = nodes[index]
		services = append(services, New(config))
		services[index].RegisterMethods(server)
	}
	first := require.Value(ring.Write(t.Context(), store, ring.Stored{}, ringtest.NewRing(t, nodes)))
	require.NoError(t, services[0].Refresh(t.Context()))
	for _, peer := range services[1:] {
		peer.installRing(ring.Stored{Ring: ringtest.Modify(t, first.Ring, modify)})
	}
	return services[0], store
}

// loadWithoutBucket fails all requests to store, and returns an error unless s obtains ring version 2.
func loadWithoutBucket(t *testing.T, s *Service, store *buckettest.Memory) error {
	store.SetHook(func(context.Context, bucket.Operation, string, func() error) error {
		return errors.New("injected outage")
	})
	if err := s.loadVersion(t.Context(), 2); s.getVersion() != 2 {
		return fmt.Errorf("the node has ring version %d, expected 2: %w", s.getVersion(), err)
	}
	return nil
}

func TestRingIsNotCopiedFromAnotherCluster(t *testing.T) {
	s, store := startOutdatedService(t, func(state *ring.State) { state.ClusterID = "other" })
	if loadWithoutBucket(t, s, store) == nil {
		t.Errorf("the node has installed a ring of cluster %q", s.Current().ClusterID)
	}
}

func TestRingIsNotCopiedIfTheBucketLacksItsVersion(t *testing.T) {
	waittest.WaitUntil(t, time.Minute, "a read of the bucket takes less than ringCopyDelay", func() bool {
		s, _ := startOutdatedService(t, func(*ring.State) {})
		s.requireVersion(2)
		startTime := time.Now()
		err := s.loadVersion(t.Context(), 2)
		if time.Since(startTime) >= ringCopyDelay {
			return false // The hedge may have copied the ring.
		}
		require.ErrorIs(t, err, document.ErrDamaged)
		require.Equal(t, uint64(1), s.getVersion())
		return true
	})
}

// The test repeats the load, since an RPC can time out on a busy machine.
func TestRingIsCopiedDuringABucketOutage(t *testing.T) {
	s, store := startOutdatedService(t, func(*ring.State) {})
	waittest.WaitUntil(t, time.Minute, "the node has copied ring version 2", func() bool { return loadWithoutBucket(t, s, store) == nil })
}
