package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/identity"
	"ringlog/internal/ring"
	"ringlog/internal/ruler"
	"ringlog/internal/status"
	"ringlog/internal/storage/layout"
	"ringlog/internal/tenant"
	"ringlog/internal/version"
	"ringlog/internal/wait"
	"ringlog/internal/write/firstarrival"
)

// This file has the checks and writes of the bucket to which a command copies.

// readSourceStatus returns the identity of source, after checking that it is a cluster's bucket and does not overlap target.
func readSourceStatus(ctx context.Context, source, target *bucket.Client) (identity.Status, error) {
	if err := identity.CheckOriginal(ctx, source); err != nil {
		return identity.Status{}, err
	}
	if err := checkSeparate(ctx, source, target); err != nil {
		return identity.Status{}, err
	}
	return identity.ReadStatus(ctx, source)
}

// checkSeparate returns an error if both buckets are the same, or if one lies under a prefix that the other uses.
func checkSeparate(ctx context.Context, source, target *bucket.Client) error {
	sourceLocation, sourceErr := source.ReadLocation(ctx)
	targetLocation, targetErr := target.ReadLocation(ctx)
	if err := errors.Join(sourceErr, targetErr); err != nil {
		return err
	}
	if containsLocation(sourceLocation, targetLocation) || containsLocation(targetLocation, sourceLocation) {
		return fmt.Errorf("%s overlaps the objects of %s; use another bucket or prefix", targetLocation, sourceLocation)
	}
	return nil
}

func containsLocation(outer, inner bucket.Location) bool {
	isSameStore := outer.StoreID != "" && outer.StoreID == inner.StoreID ||
		slices.ContainsFunc(outer.Endpoints, func(endpoint string) bool { return slices.Contains(inner.Endpoints, endpoint) })
	prefix, isNested := strings.CutPrefix(inner.Path+"/", outer.Path+"/")
	isUsed := slices.ContainsFunc(listUsedPrefixes(), func(used string) bool { return strings.HasPrefix(prefix, used) })
	return isSameStore && isNested && (prefix == "" || isUsed)
}

// listUsedPrefixes returns the prefixes of a cluster's bucket and those of a backup's destination.
func listUsedPrefixes() []string {
	prefixes := []string{inventoryPrefix, objectPrefix}
	for _, area := range layout.Areas {
		prefixes = append(prefixes, area.Prefix)
	}
	return prefixes
}

// checkEmpty returns an error if store has an object of a cluster or of a backup, or does not honor conditional PUTs.
func checkEmpty(ctx context.Context, store *bucket.Client) error {
	for _, prefix := range listUsedPrefixes() {
		if err := store.List(ctx, prefix, func(info bucket.ObjectInfo) error {
			return fmt.Errorf("the target is not empty: it has object %s; use an empty bucket or prefix", info.Key)
		}); err != nil {
			return err
		}
	}
	return store.Verify(ctx)
}

// createObject stores data unless key exists. Unlike Put, it cannot set back a root if it is delayed until nodes run.
func createObject(ctx context.Context, store bucket.Bucket, key string, data []byte) error {
	const maxAttempts = 5
	backoff := wait.Backoff{Min: 50 * time.Millisecond, Max: bucket.ThrottleDelay}
	for attempt := 1; ; attempt++ {
		_, err := store.PutIf(ctx, key, data, "")
		if err == nil || errors.Is(err, bucket.ErrConditionFailed) {
			return nil
		}
		if status.GetCode(err) != status.Unavailable || attempt == maxAttempts || !wait.Sleep(ctx, backoff.NextWithJitter()) {
			return err
		}
	}
}

// bucketWriter is the destination of a restore or a move: a bucket whose identity is unfinished.
type bucketWriter struct {
	store    bucket.Bucket
	reporter *Reporter
	// sizes maps the key of each object that this attempt or an earlier one has copied to its size. It lacks the arrivals, which may not fit.
	sizes sync.Map
	// packLimiter bounds the uploads of unpackArrivals, whose caller may hold a transfer of another limiter.
	packLimiter transferLimiter
}

func openBucketWriter(ctx context.Context, store bucket.Bucket, reporter *Reporter) (*bucketWriter, error) {
	writer := &bucketWriter{store: store, reporter: reporter, packLimiter: newTransferLimiter()}
	for _, area := range layout.Areas {
		if !area.IsBackedUp || area.Prefix == firstarrival.KeyPrefix {
			continue
		}
		if err := store.List(ctx, area.Prefix, func(info bucket.ObjectInfo) error {
			writer.sizes.Store(info.Key, info.Size)
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return writer, nil
}

func (w *bucketWriter) findObject(key string, size int64) (Entry, bool) {
	storedSize, _ := w.sizes.Load(key)
	return Entry{Key: key, Size: size}, storedSize == size
}

func (w *bucketWriter) putObject(ctx context.Context, key string, data []byte) (Entry, error) {
	entry, isFound := w.findObject(key, int64(len(data)))
	if isFound {
		return entry, nil
	} else if firstarrival.IsPackKey(key) {
		return entry, w.unpackArrivals(ctx, key, data)
	}
	if err := createObject(ctx, w.store, key, data); err != nil {
		return entry, err
	}
	w.sizes.Store(key, entry.Size)
	w.reporter.addObject(data)
	return entry, nil
}

// checkUploaded returns an error unless store has the key of each of entries. unpackArrivals has checked the packs.
func checkUploaded(ctx context.Context, store bucket.Bucket, entries []Entry, reporter *Reporter) error {
	listed, err := openBucketWriter(ctx, store, reporter)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		// A store may also refuse a conditional PUT because of a concurrent one that then fails.
		_, isStored := listed.sizes.Load(entry.Key)
		if !isStored && !firstarrival.IsPackKey(entry.Key) {
			if _, isStored, err = bucket.FindObject(ctx, store, entry.Key); err != nil {
				return err
			} else if !isStored {
				return newMissingUploadError(entry.Key)
			}
		}
	}
	return nil
}

func newMissingUploadError(key string) error {
	return fmt.Errorf("the target lacks object %s after its upload; repeat this command", key)
}

// finishTarget checks that store has the copied entries, and derives the objects that a copy omits.
func finishTarget(ctx context.Context, store bucket.Bucket, clusterID string, clusterVersion version.Cluster, entries []Entry,
	reporter *Reporter,
) error {
	if err := checkUploaded(ctx, store, entries, reporter); err != nil {
		return err
	}
	for _, area := range layout.Areas {
		if area.FinishRestore == nil {
			continue
		}
		if err := area.FinishRestore(ctx, store); err != nil {
			return err
		}
	}
	if err := suspendUnrecordedRetentions(ctx, store, reporter); err != nil {
		return err
	}
	return ring.Reset(ctx, store, clusterID, clusterVersion)
}

func suspendUnrecordedRetentions(ctx context.Context, store bucket.Bucket, reporter *Reporter) error {
	isSuspended, err := tenant.NewRegistry(store).SuspendUnrecordedRetentions(ctx)
	if err == nil && isSuspended {
		reporter.Printf("The copy does not record the original's retentions, so those of the files expire no line. Start the nodes with the " +
			"original's --config, and then run 'ringlog admin tenant apply-retention'.")
	}
	return err
}

// requireTokenConfirmation keeps a restored cluster from accepting a token that was revoked after the copy, and from sending the
// results of its rules beside the original.
func requireTokenConfirmation(ctx context.Context, store bucket.Bucket, reporter *Reporter) error {
	if isHeld, err := ruler.HoldDeliveries(ctx, store); err != nil {
		return err
	} else if isHeld {
		reporter.Printf("%s", ruler.DeliveryHoldAdvice)
	}
	isRequired, err := tenant.NewRegistry(store).RequireTokenConfirmation(ctx)
	if err == nil && isRequired {
		reporter.Printf("%s", tenant.TokenConfirmationAdvice)
	}
	return err
}
