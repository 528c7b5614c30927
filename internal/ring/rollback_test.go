package ring_test

import (
	"errors"
	"testing"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/bucket/document"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
)

// Two PUTs create different rings with one version, and neither writer marks its own.
func TestI10OnlyTheFirstRingThatIsReadHasItsVersion(t *testing.T) {
	ctx, store := t.Context(), buckettest.NewMemory()
	putRing := func(nodeCount int) {
		data, err := ringtest.NewRing(t, ringtest.NewNodes(nodeCount)).Encode()
		if err := errors.Join(err, store.Put(ctx, ring.Key, data)); err != nil {
			t.Fatal(err)
		}
	}
	putRing(3)
	first, err := ring.Read(ctx, store, ring.Stored{})
	if err != nil {
		t.Fatal(err)
	}
	putRing(4)
	if _, err := ring.Read(ctx, store, ring.Stored{}); !errors.Is(err, document.ErrDamaged) {
		t.Errorf("a starting node got error %v, expected ErrDamaged", err)
	}
	if survey, err := ring.NewSurvey(ctx, store, nil); err != nil || !survey.IsRingDamaged() {
		t.Errorf("the survey found no damage, with error %v", err)
	}
	if err := store.Delete(ctx, document.MarkerPrefix+ring.Key); err != nil {
		t.Fatal(err)
	}
	if _, err := ring.Read(ctx, store, first); !errors.Is(err, document.ErrDamaged) {
		t.Errorf("without the marker, a running node got error %v, expected ErrDamaged", err)
	}
}
