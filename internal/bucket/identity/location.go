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

// relation is what is known about a bucket and the one to which its identity is bound.
type relation int

const (
	relationUnknown relation = iota
	relationSame
	relationCopy
	// relationPartial means that some endpoints are provably those of the bucket, and others provably are not.
	relationPartial
	// relationPartlyUnknown means that some endpoints are provably those of the bucket, and the others are undecided.
	relationPartlyUnknown
)

// ErrUnprovenEndpoints means that a URL may have only some endpoints of its bucket, so that only reads through it are safe.
var ErrUnprovenEndpoints = errors.New("not all endpoints could be tested")

const copyAdvice = "to move a cluster, use `ringlog admin move`; to serve a copy that another tool has made, run " +
	"`ringlog admin restore --salvage` on it"

// findRelation returns the relation of store to the bucket to which stored is bound.
func findRelation(ctx context.Context, store *bucket.Client, stored storedID) (relation, error) {
	if !stored.isBound() {
		return relationUnknown, nil
	}
	location, err := store.ReadLocation(ctx)
	if err != nil {
		return relationUnknown, err
	}
	return compareBuckets(ctx, store, location, stored.Locations)
}

// checkLocation is checkSameBucket, and also returns bucket.ErrUnsafe if the cluster has moved away from store.
func checkLocation(ctx context.Context, store *bucket.Client, stored idSnapshot) (bucket.Location, error) {
	location, err := checkSameBucket(ctx, store, stored.Value)
	if err == nil {
		err = checkNotMoved(ctx, store, stored.Value)
	}
	return location, err
}

// checkSameBucket returns the location of store, and bucket.ErrUnsafe unless that is the bucket to which stored is bound.
func checkSameBucket(ctx context.Context, store *bucket.Client, stored storedID) (bucket.Location, error) {
	location, err := store.ReadLocation(ctx)
	if err != nil {
		return location, err
	}
	found, err := compareBuckets(ctx, store, location, stored.Locations)
	if err == nil && found != relationSame {
		err = fmt.Errorf("%w: cluster %s is bound to %s, and %s is not provably the same bucket; if it is, stop all nodes and "+
			"run `ringlog admin rebind`; %s", bucket.ErrUnsafe, stored.ID, stored.Locations[0], location, copyAdvice)
	}
	return location, err
}

// checkNotPartial returns bucket.ErrUnsafe if store has only some endpoints of the bucket to which stored is bound. A change
// through store would write only some of its objects to that bucket. Without proof, the error also wraps ErrUnprovenEndpoints.
func checkNotPartial(ctx context.Context, store *bucket.Client, stored storedID) error {
	location, err := store.ReadLocation(ctx)
	if err != nil || len(location.Endpoints) == 1 {
		return err
	}
	found, err := compareBuckets(ctx, store, location, stored.Locations)
	switch {
	case found == relationPartial:
		return fmt.Errorf("%w: cluster %s is bound to %s, and only some endpoints of %s are provably the same; correct --bucket",
			bucket.ErrUnsafe, stored.ID, stored.Locations[0], location)
	case err == nil && found == relationPartlyUnknown:
		err = errors.New("some of its endpoints do not answer; use the --bucket of the nodes, or run `ringlog admin rebind`")
	case err == nil:
		return nil
	}
	return fmt.Errorf("%w for changes: %w against %s, to which cluster %s is bound: %w",
		bucket.ErrUnsafe, ErrUnprovenEndpoints, stored.Locations[0], stored.ID, err)
}

// recordLocation lists a new name of the bucket, so that it stays valid when the other names no longer answer.
func recordLocation(ctx context.Context, store bucket.Bucket, stored idSnapshot, location bucket.Location) error {
	_, err := newIDDocument(store).Update(ctx, stored, func(current idSnapshot, _ bool) (*storedID, error) {
		next := current.Value
		if isListed(location, next.Locations) || next.checkUsable() != nil {
			return nil, next.checkUsable()
		}
		next.Locations = slices.Concat(next.Locations[max(0, len(next.Locations)+1-maxLocations):], []bucket.Location{location})
		return &next, nil
	})
	return err
}

func isListed(location bucket.Location, listed []bucket.Location) bool {
	return slices.ContainsFunc(listed, func(other bucket.Location) bool { return other.String() == location.String() })
}

// compareBuckets returns the relation of location, which is that of store, to the bucket at listed. It is relationSame only
// if that holds for every endpoint, and relationCopy only if it holds for none.
func compareBuckets(ctx context.Context, store *bucket.Client, location bucket.Location, listed []bucket.Location) (relation, error) {
	if isListed(location, listed) {
		return relationSame, nil
	}
	relations := make([]relation, len(location.Endpoints))
	undecidedEndpoints := make([][]string, len(relations))
	for index := range relations {
		relations[index], undecidedEndpoints[index] = compareEndpoint(location, index, listed)
	}
	var err error
	if slices.Contains(relations, relationUnknown) {
		err = store.WithProbe(ctx, func(probeName string) {
			var probes sync.WaitGroup
			for index, endpoints := range undecidedEndpoints {
				if relations[index] == relationUnknown {
					probes.Go(func() { relations[index] = probeEndpoints(ctx, store, probeName, endpoints) })
				}
			}
			probes.Wait()
		})
	}
	switch {
	case !slices.ContainsFunc(relations, func(found relation) bool { return found != relationSame }):
		return relationSame, err
	case slices.Contains(relations, relationSame) && slices.Contains(relations, relationCopy):
		return relationPartial, err
	case slices.Contains(relations, relationSame):
		return relationPartlyUnknown, err
	case relations[0] == relationCopy:
		return relationCopy, err
	}
	return relationUnknown, err
}

// compareEndpoint returns the relation of the endpoint at index to those of listed. With relationUnknown, it returns the
// listed endpoints that a probe must test.
func compareEndpoint(location bucket.Location, index int, listed []bucket.Location) (found relation, undecidedEndpoints []string) {
	for _, other := range listed {
		switch {
		case other.Scheme != location.Scheme || other.Path != location.Path || len(other.Endpoints) != len(location.Endpoints):
		case index == 0 && other.StoreID != "" && location.StoreID != "":
			if other.StoreID == location.StoreID {
				return relationSame, nil
			}
		case other.Endpoints[index] == location.Endpoints[index]:
			return relationSame, nil
		default:
			undecidedEndpoints = append(undecidedEndpoints, other.Endpoints[index])
		}
	}
	if len(undecidedEndpoints) == 0 {
		return relationCopy, nil
	}
	return relationUnknown, undecidedEndpoints
}

// probeEndpoints returns the relation of endpoints, which are names of one store, to a store that has the probe probeName.
func probeEndpoints(ctx context.Context, store *bucket.Client, probeName string, endpoints []string) relation {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var isVisible, isAbsent atomic.Bool
	var reads sync.WaitGroup
	for _, endpoint := range endpoints {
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
	switch {
	case isVisible.Load():
		return relationSame
	case isAbsent.Load():
		return relationCopy
	}
	return relationUnknown
}
