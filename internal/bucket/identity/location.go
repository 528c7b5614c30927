package identity

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"ringlog/internal/bucket"
)

// maxLocations bounds the list in the identity. A location that was dropped is tested again when it is next used.
const maxLocations = 16

// IsCopy reports whether the bucket holds an identity that is bound to another bucket.
func IsCopy(ctx context.Context, store *bucket.Client) (bool, error) {
	stored, err := newIDDocument(store).Read(ctx, idSnapshot{})
	if err != nil || !stored.Value.isBound() {
		return false, err
	}
	if _, err = checkLocation(ctx, store, stored); errors.Is(err, bucket.ErrUnsafe) {
		return true, nil
	}
	return false, err
}

// checkLocation returns the location of store, and bucket.ErrUnsafe unless that is the bucket to which stored is bound.
func checkLocation(ctx context.Context, store *bucket.Client, stored idSnapshot) (bucket.Location, error) {
	location, err := store.ReadLocation(ctx)
	if err != nil {
		return location, err
	}
	isSame, err := isSameBucket(ctx, store, location, stored.Value.Locations)
	if err == nil && !isSame {
		err = fmt.Errorf("%w: cluster %s is bound to %s, and %s is not provably the same bucket; if it is a copy, run "+
			"`ringlog admin restore` on it; if the bucket has moved, stop all nodes and run `ringlog admin rebind`",
			bucket.ErrUnsafe, stored.Value.ID, stored.Value.Locations[0], location)
	}
	return location, err
}

// recordLocation lists a new name of the bucket, so that it stays valid when the other names no longer answer.
func recordLocation(ctx context.Context, store bucket.Bucket, stored idSnapshot, location bucket.Location) error {
	_, err := newIDDocument(store).Update(ctx, stored, func(current idSnapshot, _ bool) (*storedID, error) {
		next := current.Value
		if isListed(location, next.Locations) {
			return nil, nil
		}
		next.Locations = slices.Concat(next.Locations[max(0, len(next.Locations)+1-maxLocations):], []bucket.Location{location})
		return &next, nil
	})
	return err
}

func isListed(location bucket.Location, listed []bucket.Location) bool {
	return slices.ContainsFunc(listed, func(other bucket.Location) bool { return other.String() == location.String() })
}

// isSameBucket reports whether location, which is that of store, provably names the bucket at one of listed.
func isSameBucket(ctx context.Context, store *bucket.Client, location bucket.Location, listed []bucket.Location) (bool, error) {
	if isListed(location, listed) {
		return true, nil
	}
	var undecidedEndpoints []string
	for _, other := range listed {
		switch {
		case other.Path != location.Path || len(other.Endpoints) != len(location.Endpoints):
		case other.StoreID == "" || location.StoreID == "":
			undecidedEndpoints = append(undecidedEndpoints, other.Endpoints[0])
		case other.StoreID == location.StoreID:
			return true, nil
		}
	}
	if len(undecidedEndpoints) == 0 {
		return false, nil
	}
	var isVisible atomic.Bool
	err := store.WithProbe(ctx, func(probeName string) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var reads sync.WaitGroup
		for _, endpoint := range undecidedEndpoints {
			reads.Go(func() {
				// An endpoint that fails gives no proof, like one that lacks the object.
				if hasProbe, _ := store.HasProbeAt(ctx, endpoint, probeName); hasProbe {
					isVisible.Store(true)
					cancel()
				}
			})
		}
		reads.Wait()
	})
	return isVisible.Load(), err
}
