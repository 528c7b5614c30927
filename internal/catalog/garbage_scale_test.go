package catalog

import (
	"context"
	"flag"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/require"
	"ringlog/internal/slowtest"
)

// These are the assumed latencies of a page of a listing, which has listedKeysPerRequest keys, and of any other
// request.
const (
	listLatency, requestLatency = 100 * time.Millisecond, 50 * time.Millisecond
	listedKeysPerRequest        = 1000
)

// generatedListing lists objectCount data objects of epoch 0 that it does not store.
type generatedListing struct {
	*buckettest.Memory
	objectCount      int
	listRequestCount atomic.Int64
}

func (b *generatedListing) List(ctx context.Context, prefix string, visit func(bucket.ObjectInfo) error) error {
	for index := 0; index < b.objectCount && strings.HasPrefix(formatTenantPrefix(testTenant)+"0-", prefix); index++ {
		if index%listedKeysPerRequest == 0 {
			b.listRequestCount.Add(1)
			time.Sleep(listLatency)
		}
		if err := visit(bucket.ObjectInfo{Key: ObjectID{Sequence: uint64(index)}.formatKey(testTenant,
			dataSuffix)}); err != nil {
			return err
		}
	}
	return b.Memory.List(ctx, prefix, visit)
}

// measureCollection returns the simulated time and the listing requests of a routine collection, which finds one object
// of a failed writer. Another writer is in progress, as always with slices.
func measureCollection(t *testing.T, objectCount int) (duration time.Duration, listRequestCount int64) {
	synctest.Test(t, func(t *testing.T) {
		listing := &generatedListing{Memory: buckettest.NewMemory()}
		store := newTestStore(listing, PageLimits{})
		transaction := beginTransaction(t, store)
		var leaves []pageReference
		for start := 0; start < objectCount; start += hugeLeafObjects {
			leaf := page{Objects: make([]Object, min(hugeLeafObjects, objectCount-start))}
			for index := range leaf.Objects {
				leaf.Objects[index].ID.Sequence = uint64(start + index)
			}
			leaves = append(leaves, require.Value(store.putPage(t.Context(), testTenant, 0, &leaf)))
		}
		next := root{Epoch: 1, MinEpoch: 1}
		for _, children := range splitEvenly(leaves, hugeChildren) {
			next.Tree.Children = append(next.Tree.Children,
				require.Value(store.putPage(t.Context(), testTenant, 0, &page{Children: children})))
		}
		require.Value(transaction.update(t.Context(), func(*Manifest, bool) (*root, error) { return &next, nil }))
		listing.objectCount = objectCount
		failed := uploadObject(t, beginTransaction(t, store), leaves[0].TimeRange)
		require.Equal(t, []string(nil), collectGarbage(t, store, CollectPreviousEpochs))
		time.Sleep(time.Hour)
		uploadObject(t, beginTransaction(t, store), leaves[0].TimeRange)

		listing.SetHook(func(_ context.Context, _ bucket.Operation, _ string, apply func() error) error {
			time.Sleep(requestLatency)
			return apply()
		})
		listing.listRequestCount.Store(0)
		start := time.Now()
		require.Equal(t, []string{failed.Key()}, collectGarbage(t, store, CollectPreviousEpochs))
		duration, listRequestCount = time.Since(start), listing.listRequestCount.Load()
	})
	return duration, listRequestCount
}

var collectionSizes = flag.String("collection-sizes", "100000",
	"numbers of objects for TestCollectionListsEachObjectOnce, separated by commas")

func TestCollectionListsEachObjectOnce(t *testing.T) {
	slowtest.SkipIfShort(t)
	for text := range strings.SplitSeq(*collectionSizes, ",") {
		objectCount := require.Value(strconv.Atoi(text))
		duration, requestCount := measureCollection(t, objectCount)
		t.Logf("%d objects: %d listing requests, %s", objectCount, requestCount, duration)
		if limit := time.Duration(objectCount/listedKeysPerRequest) * listLatency * 6 / 5; duration > limit {
			t.Errorf("the collection of %d objects took %s, expected at most %s", objectCount, duration, limit)
		}
	}
}
