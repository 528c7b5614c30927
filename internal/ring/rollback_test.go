package ring_test

import (
	"errors"
	"testing"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/bucket/document"
	"ringlog/internal/goldentest"
	"ringlog/internal/require"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
)

// Two PUTs create different rings with one version, and neither writer marks its own.
func TestI10OnlyTheFirstRingThatIsReadHasItsVersion(t *testing.T) {
	ctx, store := t.Context(), buckettest.NewMemory()
	putRing := func(nodeCount int) {
		data, err := ringtest.NewRing(t, ringtest.NewNodes(nodeCount)).Encode()
		require.NoError(t, errors.Join(err, store.Put(ctx, ring.Key, data)))
	}
	putRing(3)
	first, err := ring.Read(ctx, store, ring.Stored{})
	require.NoError(t, err)
	putRing(4)
	if _, err := ring.Read(ctx, store, ring.Stored{}); !errors.Is(err, document.ErrDamaged) {
		t.Errorf("a starting node got error %v, expected ErrDamaged", err)
	}
	if recoveryState, err := ring.ReadRecoveryState(ctx, store, nil); err != nil || !recoveryState.IsRingDamaged() {
		t.Errorf("the recoveryState found no damage, with error %v", err)
	}
	require.NoError(t, store.Delete(ctx, "versions/"+ring.Key))
	if _, err := ring.Read(ctx, store, first); !errors.Is(err, document.ErrDamaged) {
		t.Errorf("without the marker, a running node got error %v, expected ErrDamaged", err)
	}
}

func TestI10OperatorCannotEditARingThatWasRolledBack(t *testing.T) {
	ctx, store := t.Context(), buckettest.NewMemory()
	_, err := ring.Write(ctx, store, ring.Stored{}, ringtest.NewRing(t, ringtest.NewNodes(5)))
	require.NoError(t, err)
	backup, _, err := store.Get(ctx, ring.Key, "")
	require.NoError(t, err)
	_, err = ring.Update(ctx, store, func(state *ring.State) error { return state.RemoveNode("node-0") })
	require.NoError(t, errors.Join(err, store.Put(ctx, ring.Key, backup)))
	if _, err := ring.Update(ctx, store, func(state *ring.State) error { return state.RemoveNode("node-1") }); !errors.Is(err, document.ErrDamaged) {
		t.Errorf("the edit returned error %v, expected ErrDamaged", err)
	}
}

// The reader is a node with an empty disk, while no other node runs and nothing is flushed.
// A limit of docs/guarantees.md: every readable byte equals a valid earlier state, from which a start must succeed.
func TestRingThatIsRolledBackWithItsVersionMarkerIsAccepted(t *testing.T) {
	ctx, store := t.Context(), buckettest.NewMemory()
	nodes := ringtest.NewNodes(5)
	_, err := ring.Write(ctx, store, ring.Stored{}, ringtest.NewRing(t, nodes))
	require.NoError(t, err)
	backup := map[string][]byte{}
	for _, key := range []string{ring.Key, "versions/" + ring.Key} {
		backup[key], _, err = store.Get(ctx, key, "")
		require.NoError(t, err)
	}
	_, err = ring.Update(ctx, store, func(state *ring.State) error { return state.RemoveNode("node-0") })
	require.NoError(t, err)
	for key, content := range backup {
		require.NoError(t, store.Put(ctx, key, content))
	}
	_, err = ring.Register(ctx, store, ring.Start{Node: newGoldenNode("new", ring.StateActive), Token: "first"})
	require.NoError(t, err)
}

// The controller writes the next version between the operator's PUT and that of its marker.
func TestEditSucceedsWhenALaterVersionIsMarkedFirst(t *testing.T) {
	ctx, store := t.Context(), buckettest.NewMemory()
	_, err := ring.Write(ctx, store, ring.Stored{}, ringtest.NewRing(t, ringtest.NewNodes(5)))
	require.NoError(t, err)
	interceptNextWrite(store, func(apply func() error) error {
		require.NoError(t, apply())
		_, err := ring.Update(ctx, store, func(state *ring.State) error { return state.RemoveNode("node-1") })
		return err
	})
	updated, err := ring.Update(ctx, store, func(state *ring.State) error { return state.RemoveNode("node-0") })
	if err != nil || updated.GetVersion() != 3 {
		t.Errorf("expected version 3, actual %d and error %v", updated.GetVersion(), err)
	}
}

func TestResetForgetsTheNodesOfTheOriginal(t *testing.T) {
	ctx, store := t.Context(), buckettest.NewMemory()
	requireRegistration(t, store, ring.Start{Node: newGoldenNode("a", ring.StateActive), Token: "first"})
	const markerKey = "versions/ring/nodes/a"
	content, _, err := store.Get(ctx, markerKey, "")
	require.NoError(t, err)
	goldentest.RequireBytes(t, "v2-registration-marker.json", content)
	// A backup copies versions/ before ring/, and may hold a marker without its registration.
	require.NoError(t, errors.Join(store.Delete(ctx, "ring/nodes/a"), ring.Reset(ctx, store, "copy", 0)))
	recoveryState, err := ring.ReadRecoveryState(ctx, store, nil)
	require.NoError(t, err)
	rebuilt, err := recoveryState.Rebuild(ctx, "copy")
	require.NoError(t, err)
	if _, isListed := rebuilt.Ring.GetNode("a"); isListed {
		t.Error("a ring of the copy lists a node of the original")
	}
}
