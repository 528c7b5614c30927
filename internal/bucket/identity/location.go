package identity

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"ringlog/internal/bucket"
)

// maxLocations bounds the list in the identity. A location that was dropped is tested again when it is next used.
const maxLocations = 16

// relation is what is known about a bucket and the one to which its identity is bound.
type relation int

const (
	relationUnknown relation = iota
	relationSame
	relationCopy
)

// isProvenCopy reports whether store provably is not the bucket to which stored is bound.
func isProvenCopy(ctx context.Context, store *bucket.Client, stored storedID) (bool, error) {
	if !stored.isBound() {
		return false, nil
	}
	location, err := store.ReadLocation(ctx)
	if err != nil {
		return false, err
	}
	found, err := compareBuckets(ctx, store, location, stored.Locations)
	return found == relationCopy, err
}

// checkLocation returns the location of store, and bucket.ErrUnsafe unless that is the bucket to which stored is bound,
// and the cluster has not moved away from it.
func checkLocation(ctx context.Context, store *bucket.Client, stored idSnapshot) (bucket.Location, error) {
	location, err := store.ReadLocation(ctx)
	if err != nil {
		return location, err
	}
	found, err := compareBuckets(ctx, store, location, stored.Value.Locations)
	if err == nil && found != relationSame {
		err = fmt.Errorf("%w: cluster %s is bound to %s, and %s is not provably the same bucket; if it is a copy, run "+
			"`ringlog admin restore` on it; if the bucket has moved, stop all nodes and run `ringlog admin rebind`",
			bucket.ErrUnsafe, stored.Value.ID, stored.Value.Locations[0], location)
	}
	if err == nil {
		err = checkNotMoved(ctx, store, stored.Value)
	}
	return location, err
}

// recordLocation lists a new name of the bucket, so that it stays valid when the other names no longer answer.
func recordLocation(ctx context.Context, store bucket.Bucket, stored idSnapshot, location bucket.Location) error {
	_, err := newIDDocument(store).Update(ctx, stored, func(current idSnapshot, _ bool) (*storedID, error) {
		next := current.Value
		if isListed(location, next.Locations) || next.isRestoring() {
			return nil, next.checkNotRestoring()
		}
		next.Locations = slices.Concat(next.Locations[max(0, len(next.Locations)+1-maxLocations):], []bucket.Location{location})
		return &next, nil
	})
	return err
}

func isListed(location bucket.Location, listed []bucket.Location) bool {
	return slices.ContainsFunc(listed, func(other bucket.Location) bool { return other.String() == location.String() })
}

// compareBuckets returns the relation of location, which is that of store, to the bucket at listed.
func compareBuckets(ctx context.Context, store *bucket.Client, location bucket.Location, listed []bucket.Location) (relation, error) {
	if isListed(location, listed) {
		return relationSame, nil
	}
	var undecidedEndpoints []string
	for _, other := range listed {
		switch {
		case other.Path != location.Path || len(other.Endpoints) != len(location.Endpoints):
		case other.StoreID == "" || location.StoreID == "":
			undecidedEndpoints = append(undecidedEndpoints, other.Endpoints[0])
		case other.StoreID == location.StoreID:
			return relationSame, nil
		}
	}
	if len(undecidedEndpoints) == 0 {
		return relationCopy, nil
	}
	var isVisible, isAbsent atomic.Bool
	err := store.WithProbe(ctx, func(probeName string) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var reads sync.WaitGroup
		for _, endpoint := range undecidedEndpoints {
			reads.Go(func() {
				// An endpoint that fails gives no proof.
				if hasProbe, err := store.HasProbeAt(ctx, endpoint, probeName); hasProbe {
					isVisible.Store(true)
					cancel()
				} else if err == nil {
					isAbsent.Store(true)
				}
			})
		}
		reads.Wait()
	})
	switch {
	case isVisible.Load():
		return relationSame, err
	case isAbsent.Load():
		return relationCopy, err
	}
	return relationUnknown, err
}
