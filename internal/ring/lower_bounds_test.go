package ring_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/bucket/document"
	"ringlog/internal/goldentest"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/require"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
)

func requireRegistration(t *testing.T, store bucket.Bucket, start ring.Start) ring.Registration {
	t.Helper()
	registration, err := ring.Register(t.Context(), store, start)
	require.NoError(t, err)
	return registration
}

// requireRefusedStart requires that a start names key as damaged, and writes nothing.
func requireRefusedStart(t *testing.T, store *buckettest.Memory, start ring.Start, key string) {
	t.Helper()
	interceptNextWrite(store, func(func() error) error {
		t.Error("a refused start wrote to the bucket")
		return errInjected
	})
	defer store.SetHook(nil)
	if _, err := ring.Register(t.Context(), store, start); !errors.Is(err, document.ErrDamaged) || !strings.Contains(err.Error(), "object "+key+" is") {
		t.Fatalf("expected damage to %s, actual %v", key, err)
	}
}

func TestEachEvidenceExposesAMissingOrOldRing(t *testing.T) {
	const bound = 9 // The first ring has version 1 and the partitions 1 to 3.
	type addLowerBound func(context.Context, bucket.Bucket, *ring.Start) error
	putKey := func(key string) addLowerBound {
		return func(ctx context.Context, store bucket.Bucket, _ *ring.Start) error { return store.Put(ctx, key, nil) }
	}
	useDisk := func(disk ring.VersionLowerBounds) addLowerBound {
		return func(_ context.Context, _ bucket.Bucket, start *ring.Start) error {
			start.Disk = disk
			return nil
		}
	}
	for name, add := range map[string]addLowerBound{
		"level-0 object":    putKey("level0/9/object"),
		"ledger":            putKey("ledgers/9"),
		"version on disk":   useDisk(ring.VersionLowerBounds{RingVersion: bound}),
		"partition on disk": useDisk(ring.VersionLowerBounds{PartitionID: bound}),
		"lease": func(ctx context.Context, store bucket.Bucket, _ *ring.Start) error {
			_, err := ring.WriteLease(ctx, store, ring.Lease{}, ring.Node{}, bound)
			return err
		},
		"stop": func(ctx context.Context, store bucket.Bucket, start *ring.Start) error {
			return ring.WriteStop(ctx, store, *start, ring.Stop{RingVersion: bound})
		},
	} {
		for _, hasOldRing := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				store, nodes := buckettest.NewMemory(), ringtest.NewNodes(3)
				start := ring.Start{Node: nodes[0], Token: "first"}
				requireRegistration(t, store, start)
				if hasOldRing {
					_, err := ring.Write(t.Context(), store, ring.Stored{}, ringtest.NewRing(t, nodes))
					require.NoError(t, err)
				}
				require.NoError(t, add(t.Context(), store, &start))
				start.Token = "second"
				requireRefusedStart(t, store, start, ring.Key)

				recoveryState, err := ring.ReadRecoveryState(t.Context(), store, nil)
				require.NoError(t, err)
				rebuilt, err := recoveryState.Rebuild(t.Context(), "cluster")
				require.NoError(t, err)
				generation := requireRegistration(t, store, start).Generation
				if r := rebuilt.Ring; min(r.Version, uint64(r.Partitions[0].ID), generation) <= bound || r.CheckReadable() == nil {
					t.Fatalf("expected unused numbers and an unreadable ring, actual generation %d and %+v", generation, r.State)
				}
			})
		}
	}
}

func TestOldRegistrationIsReportedAndVouchesForNothing(t *testing.T) {
	store, nodes := buckettest.NewMemory(), ringtest.NewNodes(3)
	const key = "ring/nodes/node-0"
	for _, node := range nodes {
		requireRegistration(t, store, ring.Start{Node: node, Token: "first"})
	}
	require.NoError(t, ring.WriteStop(t.Context(), store, ring.Start{Node: nodes[0], Token: "first"}, ring.Stop{}))
	nodes[0].Generation = 2
	_, err := ring.Write(t.Context(), store, ring.Stored{}, ringtest.NewRing(t, nodes))
	require.NoError(t, err)

	start := ring.Start{Node: nodes[0], Token: "third"}
	requireRefusedStart(t, store, start, key)
	problems, err := ring.Verify(t.Context(), store, nil)
	if len(problems) != 2 || !strings.Contains(problems[0].Error(), ring.LeaseKey) || !strings.Contains(problems[1].Error(), key) {
		t.Fatalf("expected problems with the lease and %s, actual %v, %v", key, problems, err)
	}
	_, err = ring.Update(t.Context(), store, func(state *ring.State) error {
		state.RaiseGenerationFloor()
		return nil
	})
	require.NoError(t, err)
	if actual := requireRegistration(t, store, start); actual.Generation <= 3 || actual.PreviousStartToken != "" || actual.PreviousStop != nil {
		t.Fatalf("expected an unused generation without a predecessor, actual %+v", actual)
	}
}

func TestStartWithdrawsTheStopForGood(t *testing.T) {
	store := buckettest.NewMemory()
	first := ring.Start{Node: newGoldenNode("a", ring.StateActive), Token: "first"}
	requireRegistration(t, store, first)
	stop := ring.Stop{Markers: map[model.PartitionID]*replica.StopMarker{
		2: {Generation: 1, Seen: [...]uint64{1, 2, 3}, Notices: model.NewIDSet(model.ID{Writer: model.Incarnation{7}, Sequence: 4}), PublishedThrough: 5},
	}}
	interceptNextWrite(store, loseReply)
	require.NoError(t, ring.WriteStop(t.Context(), store, first, stop))
	content, _, err := store.Get(t.Context(), "ring/nodes/a", "")
	require.NoError(t, err)
	goldentest.RequireBytes(t, "v2-registration-with-stop.json", content)

	second := ring.Start{Node: first.Node, Token: "second", CheckHolder: func(context.Context, ring.Holder) error { return errInjected }}
	if !requireRegistration(t, store, second).PreviousStop.HasMarker(2) {
		t.Error("expected the registration to return the withdrawn marker")
	}
	writeErr := ring.WriteStop(t.Context(), store, first, stop)
	if holder, err := ring.ReadHolder(t.Context(), store, "a"); err != nil || holder.Stop != nil || writeErr == nil {
		t.Fatalf("expected a superseded process to record no stop, actual %+v, %v, %v", holder, err, writeErr)
	}
}

func TestRenewalReplacesADeletedLeaseWithoutReusingItsCounter(t *testing.T) {
	store, node := buckettest.NewMemory(), ringtest.NewNodes(1)[0]
	lease, err := ring.WriteLease(t.Context(), store, ring.Lease{Counter: 40}, node, 7)
	require.NoError(t, errors.Join(err, store.Delete(t.Context(), ring.LeaseKey)))
	for range 2 {
		lease, err = ring.WriteLease(t.Context(), store, lease, node, 0)
		require.NoError(t, err)
	}
	if actual, err := ring.ReadLease(t.Context(), store); actual.Counter != 42 || actual.RingVersion != 7 {
		t.Fatalf("expected counter 42 and ring version 7, actual %+v, %v", actual, err)
	}
}

func TestNoticesOfAStopOutlastARestart(t *testing.T) {
	store, nodes := buckettest.NewMemory(), ringtest.NewNodes(3)
	start := ring.Start{Node: nodes[0], Token: "first"}
	requireRegistration(t, store, start)
	r := ringtest.NewRing(t, nodes)
	_, err := ring.Write(t.Context(), store, ring.Stored{}, r)
	require.NoError(t, err)
	partition, id := r.Partitions[0].ID, model.ID{Sequence: 4}
	stop := ring.Stop{Markers: map[model.PartitionID]*replica.StopMarker{partition: {Generation: 1, Notices: model.NewIDSet(id)}}}
	require.NoError(t, ring.WriteStop(t.Context(), store, start, stop))
	requireRegistration(t, store, ring.Start{Node: nodes[0], Token: "second"})

	if notices, err := r.ReadStoppedNotices(t.Context(), store, partition); !notices.Contains(id) {
		t.Errorf("ReadStoppedNotices returned %v, %v, expected %v", notices, err, id)
	}
	recoveryState, err := ring.ReadRecoveryState(t.Context(), store, nil)
	require.NoError(t, err)
	if notices := recoveryState.ListStoppedNotices(); !notices[partition].Contains(id) {
		t.Errorf("ListStoppedNotices returned %v, expected %v", notices, id)
	}
}

// firstStartBucket calls startCluster after the first read of the lease.
type firstStartBucket struct {
	bucket.Bucket
	startCluster func()
}

func (b firstStartBucket) Get(ctx context.Context, key string, cached bucket.ETag) ([]byte, bucket.ETag, error) {
	if key == ring.LeaseKey {
		defer b.startCluster()
	}
	return b.Bucket.Get(ctx, key, cached)
}

func TestVerificationBesideTheFirstStartFindsNoDamage(t *testing.T) {
	store, nodes := buckettest.NewMemory(), ringtest.NewNodes(3)
	for _, node := range nodes {
		requireRegistration(t, store, ring.Start{Node: node, Token: "first"})
	}
	problems, err := ring.Verify(t.Context(), firstStartBucket{store, sync.OnceFunc(func() {
		_, leaseError := ring.WriteLease(t.Context(), store, ring.Lease{}, nodes[0], 0)
		_, err := ring.Write(t.Context(), store, ring.Stored{}, ringtest.NewRing(t, nodes))
		require.NoError(t, errors.Join(leaseError, err))
	})}, nil)
	if len(problems) > 0 || err != nil {
		t.Errorf("expected no problem, actual %v, %v", problems, err)
	}
}
