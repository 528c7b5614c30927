package ring_test

import (
	"errors"
	"testing"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
)

func TestAdvanceVersionStartsAnEpochDespiteAConcurrentWrite(t *testing.T) {
	store := buckettest.NewMemory()
	first, err := ring.Write(t.Context(), store, ring.Stored{}, ringtest.NewRing(t, ringtest.NewNodes(3)))
	if err != nil {
		t.Fatal(err)
	}
	interceptNextWrite(store, func(apply func() error) error {
		_, err := ring.Write(t.Context(), store, first, ringtest.Modify(t, first.Ring, func(state *ring.State) { state.PublishedThrough++ }))
		return errors.Join(err, apply())
	})
	advanced, err := ring.AdvanceVersion(t.Context(), store, first)
	if err != nil {
		t.Fatal(err)
	}
	if r := advanced.Ring; r.ManifestEpoch != first.GetVersion()+2 || r.PublishedThrough != first.Ring.PublishedThrough+1 {
		t.Errorf("ManifestEpoch = %d, PublishedThrough = %d; expected an epoch after the concurrent write", r.ManifestEpoch, r.PublishedThrough)
	}
}
