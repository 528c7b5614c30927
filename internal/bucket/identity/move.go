package identity

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"ringlog/internal/bucket"
)

const (
	// moveMarkerPrefix is followed by the fingerprint of the authority that a move has retired, which is empty in an unbound
	// identity. A marker that is replicated to the new bucket has no effect there, and neither has one that precedes a Rebind.
	moveMarkerPrefix = "cluster/moved-"

	maxConcurrentComparisons = 16
)

// ErrIncompleteCopy means that a copy lacks an object of the former bucket, or has another version of it.
var ErrIncompleteCopy = errors.New("the copy differs from the former bucket")

// ErrForeignObject means that a copy has an object that the cluster of the former bucket has not written.
var ErrForeignObject = errors.New("the copy has an object that the former bucket lacks")

// permanentPrefixes hold objects that no node deletes.
var permanentPrefixes = []string{"ledgers/", "manifests/", "ring/", "versions/"}

// immutablePrefixes hold objects whose keys determine their content.
var immutablePrefixes = []string{"level0/", "tenants/"}

// IsUnbound reports whether store has the identity of the first release, which records no location.
func IsUnbound(ctx context.Context, store bucket.Bucket) (bool, error) {
	stored, err := newIDDocument(store).Read(ctx, idSnapshot{})
	return stored.Exists() && !stored.Value.isBound() && !stored.Value.isRestoring(), err
}

// FindFormerLocations returns the locations to which the identity in store is bound, the latest first. The result is empty
// if they name store itself, or if the identity is missing or unbound.
func FindFormerLocations(ctx context.Context, store *bucket.Client) ([]bucket.Location, error) {
	stored, err := newIDDocument(store).Read(ctx, idSnapshot{})
	if err != nil || !stored.Value.isBound() {
		return nil, err
	}
	location, err := store.ReadLocation(ctx)
	if err != nil {
		return nil, err
	}
	found, err := compareBuckets(ctx, store, location, stored.Value.Locations)
	if err != nil || found == relationSame {
		return nil, err
	}
	slices.Reverse(stored.Value.Locations)
	return stored.Value.Locations, nil
}

// CompareCopy returns ErrIncompleteCopy unless target has every object of former outside cluster/. It compares immutable
// objects by size, and the others by content. Further objects in target are ignored.
func CompareCopy(ctx context.Context, former, target bucket.Bucket) error {
	for _, prefix := range slices.Concat([]string{"settings/"}, evidencePrefixes) {
		compare := compareContents
		if slices.Contains(immutablePrefixes, prefix) {
			compare = compareListings
		}
		if err := compare(ctx, former, target, prefix); err != nil {
			return err
		}
	}
	return nil
}

// CheckNoForeignObjects returns ErrForeignObject if only target has a key under permanentPrefixes, as after a restore drill.
func CheckNoForeignObjects(ctx context.Context, former, target bucket.Bucket) error {
	for _, prefix := range permanentPrefixes {
		isInFormer := map[string]bool{}
		if err := former.List(ctx, prefix, func(info bucket.ObjectInfo) error {
			isInFormer[info.Key] = true
			return nil
		}); err != nil {
			return err
		}
		if err := target.List(ctx, prefix, func(info bucket.ObjectInfo) error {
			if !isInFormer[info.Key] && !isDirectoryMarker(info) {
				return fmt.Errorf("%w: %s", ErrForeignObject, info.Key)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// CompareRing is CompareCopy for the objects under ring/, which each start of a node changes first.
func CompareRing(ctx context.Context, former, target bucket.Bucket) error {
	return compareContents(ctx, former, target, "ring/")
}

// isDirectoryMarker reports whether info is the empty object that some tools store for a directory, and others do not copy.
func isDirectoryMarker(info bucket.ObjectInfo) bool {
	return info.Size == 0 && strings.HasSuffix(info.Key, "/")
}

// compareListings keeps one hash for each object of target, since two stores may list keys in different orders.
func compareListings(ctx context.Context, former, target bucket.Bucket, prefix string) error {
	seed := maphash.MakeSeed()
	hashObject := func(info bucket.ObjectInfo) uint64 {
		return maphash.Comparable(seed, bucket.ObjectInfo{Key: info.Key, Size: info.Size})
	}
	isCopied := map[uint64]bool{}
	if err := target.List(ctx, prefix, func(info bucket.ObjectInfo) error {
		isCopied[hashObject(info)] = true
		return nil
	}); err != nil {
		return err
	}
	return former.List(ctx, prefix, func(info bucket.ObjectInfo) error {
		if !isCopied[hashObject(info)] && !isDirectoryMarker(info) {
			return fmt.Errorf("%w: object %s is missing, or does not have %d bytes", ErrIncompleteCopy, info.Key, info.Size)
		}
		return nil
	})
}

func compareContents(ctx context.Context, former, target bucket.Bucket, prefix string) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentComparisons)
	listErr := former.List(ctx, prefix, func(info bucket.ObjectInfo) error {
		if !isDirectoryMarker(info) {
			group.Go(func() error { return compareObject(groupCtx, former, target, info.Key) })
		}
		return groupCtx.Err()
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return listErr
}

func compareObject(ctx context.Context, former, target bucket.Bucket, key string) error {
	expected, _, err := former.Get(ctx, key, "")
	if errors.Is(err, bucket.ErrNotFound) {
		return nil // It was deleted after the listing.
	}
	if err != nil {
		return err
	}
	actual, _, err := target.Get(ctx, key, "")
	if errors.Is(err, bucket.ErrNotFound) || err == nil && !slices.Equal(actual, expected) {
		return fmt.Errorf("%w: object %s is missing, or has other content", ErrIncompleteCopy, key)
	}
	return err
}

// MarkMoved makes nodes refuse former until its next Rebind or Restore. Their error names target.
func MarkMoved(ctx context.Context, former bucket.Bucket, target bucket.Location) error {
	stored, err := newIDDocument(former).Read(ctx, idSnapshot{})
	if err != nil {
		return err
	}
	return former.Put(ctx, moveMarkerPrefix+stored.Value.AuthorityFingerprint, []byte(target.String()))
}

// FindMoveTarget returns the location that MarkMoved has recorded in store. The result is empty if store is not retired, or
// if the marker names store itself, as in a replica of an unbound bucket.
func FindMoveTarget(ctx context.Context, store *bucket.Client) ([]bucket.Location, error) {
	stored, err := newIDDocument(store).Read(ctx, idSnapshot{})
	if err != nil || !stored.Exists() || stored.Value.isRestoring() {
		return nil, err
	}
	targetURL, _, err := store.Get(ctx, moveMarkerPrefix+stored.Value.AuthorityFingerprint, "")
	if errors.Is(err, bucket.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	location, err := store.ReadLocation(ctx)
	if err != nil || location.String() == string(targetURL) {
		return nil, err
	}
	target, err := bucket.ParseLocation(string(targetURL))
	return []bucket.Location{target}, err
}

// CheckNotMoved returns bucket.ErrUnsafe if MarkMoved has retired store, or if some of its endpoints have moved. A missing or
// corrupt identity shows no move. The error wraps ErrUnprovenEndpoints only if neither is proven.
func CheckNotMoved(ctx context.Context, store *bucket.Client) error {
	data, _, err := store.Get(ctx, idKey, "")
	if err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	if stored, _, err := newIDDocument(store).Codec.Decode(data); err == nil && !stored.isRestoring() {
		if err := checkNotMoved(ctx, store, stored); err != nil {
			return err
		}
		return checkNotPartial(ctx, store, stored)
	}
	return nil
}

// checkNotMoved returns bucket.ErrUnsafe if MarkMoved has retired the identity stored.
func checkNotMoved(ctx context.Context, store bucket.Bucket, stored storedID) error {
	target, _, err := store.Get(ctx, moveMarkerPrefix+stored.AuthorityFingerprint, "")
	if errors.Is(err, bucket.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	return fmt.Errorf("%w: cluster %s has moved to %q; correct --bucket, or run `ringlog admin rebind` on this bucket "+
		"if the move was abandoned before any node started there", bucket.ErrUnsafe, stored.ID, target)
}
