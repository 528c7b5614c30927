package catalog

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/bucket/document"
	"ringlog/internal/model"
	"ringlog/internal/require"
)

// The synthetic manifest describes 30 days of a tenant with 500 TB, in objects of 33 MB that span 30 minutes each.
const (
	hugeObjectCount    = 15_000_000
	hugeObjectInterval = int64(30 * 24 * time.Hour / hugeObjectCount)
	hugeObjectSpan     = int64(30 * time.Minute)
	// hugeLeafObjects and hugeChildren are the worst case: pages that are half full.
	hugeLeafObjects = 1024
	hugeChildren    = 128
)

// syntheticBucket stores a huge manifest. It generates each leaf page on first use.
type syntheticBucket struct {
	*buckettest.Memory
	leaves map[string]func() []byte
}

func (b *syntheticBucket) Get(ctx context.Context, key string, cached bucket.ETag) ([]byte, bucket.ETag, error) {
	data, etag, err := b.Memory.Get(ctx, key, cached)
	if generate, isLeaf := b.leaves[key]; isLeaf {
		return generate(), "leaf", nil
	}
	return data, etag, err
}

func newSyntheticObject(index int) Object {
	end := int64(index) * hugeObjectInterval
	object := Object{
		ID: ObjectID{Sequence: uint64(index)}, Size: 33 << 20, SortedRun: uint64(index) << 32, IsSealed: true,
		Section: model.Section{Tenant: testTenant, Length: 33 << 20, IndexLength: 1 << 18, EntryCount: 1 << 19,
			RawBytes: 1 << 28, TimeRange: model.TimeRange{Min: end - hugeObjectSpan, Max: end}},
	}
	key := fmt.Appendf(nil, "%0*d", 2*maxKeyBoundBytes, index)
	object.SetKeyBounds(key, key)
	return object
}

func newSyntheticBucket(t testing.TB) *syntheticBucket {
	synthetic := &syntheticBucket{Memory: buckettest.NewMemory(), leaves: map[string]func() []byte{}}
	store := newTestStore(synthetic, PageLimits{})
	transaction := beginTransaction(t, store)
	var leaves []pageReference
	for start := 0; start < hugeObjectCount; start += hugeLeafObjects {
		ends := page{Objects: []Object{newSyntheticObject(start), newSyntheticObject(start + hugeLeafObjects - 1)}}
		reference := ends.summarize()
		reference.ID, reference.ObjectCount = store.allocateID(0), hugeLeafObjects
		leaves = append(leaves, reference)
		synthetic.leaves[reference.ID.formatKey(testTenant, pageSuffix)] = sync.OnceValue(func() []byte {
			var leaf page
			for index := range hugeLeafObjects {
				leaf.Objects = append(leaf.Objects, newSyntheticObject(start+index))
			}
			data, err := document.EncodeCBOR(documentFormat, &leaf)
			require.NoError(t, err)
			return data
		})
	}
	var hugeRoot root
	for _, children := range splitEvenly(leaves, hugeChildren) {
		reference, err := store.putPage(t.Context(), testTenant, 0, &page{Children: children})
		require.NoError(t, err)
		hugeRoot.Tree.Children = append(hugeRoot.Tree.Children, reference)
	}
	_, err := transaction.update(t.Context(), func(*Manifest, bool) (*root, error) { return &hugeRoot, nil })
	require.NoError(t, err)
	return synthetic
}

// planOneHour lists one hour of the synthetic manifest with cold caches, and checks the number of objects.
func planOneHour(t testing.TB, synthetic bucket.Bucket, start int64) {
	manifest, err := New(Config{Bucket: synthetic}).GetManifest(t.Context(), testTenant, nil)
	require.NoError(t, err)
	hour := model.TimeRange{Min: start, Max: start + int64(time.Hour)}
	objects, err := manifest.ListObjects(t.Context(), hour)
	require.NoError(t, err)
	expected := (hour.Max+hugeObjectSpan)/hugeObjectInterval - (hour.Min-1)/hugeObjectInterval
	if int64(len(objects)) != expected {
		t.Fatalf("listed %d objects, expected %d", len(objects), expected)
	}
}

func TestHugeManifestNeedsThreeRoundTripsForOneHour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		synthetic := newSyntheticBucket(t)
		synthetic.SetHook(func(_ context.Context, _ bucket.Operation, _ string, apply func() error) error {
			time.Sleep(time.Second)
			return apply()
		})
		random := rand.New(rand.NewPCG(3, 4))
		for range 3 {
			start := time.Now()
			planOneHour(t, synthetic, 1+random.Int64N(int64(29*24*time.Hour)))
			if roundTrips := time.Since(start) / time.Second; roundTrips != 3 {
				t.Errorf("planning took %d sequential round trips, expected 3", roundTrips)
			}
		}
	})
}

func commitToHugeManifest(t testing.TB, store *Store, index int) {
	transaction := beginTransaction(t, store)
	object := newSyntheticObject(hugeObjectCount + hugeLeafObjects + index)
	object.ID = transaction.NewObject().ID
	_, err := transaction.Commit(t.Context(), Change{Add: []Object{object}})
	require.NoError(t, err)
}

func TestCommitToHugeManifestRarelyTouchesAPage(t *testing.T) {
	synthetic := newSyntheticBucket(t)
	var requestCount atomic.Int64
	synthetic.SetHook(func(_ context.Context, _ bucket.Operation, _ string, apply func() error) error {
		requestCount.Add(1)
		return apply()
	})
	store := newTestStore(synthetic, PageLimits{})
	commitCount := defaultPageLimits.RootObjects + 1
	for index := range commitCount {
		commitToHugeManifest(t, store, index)
	}
	// Each commit reads the root once and its marker twice, and writes both. The last one also reads and writes a page at each level.
	if actual, expected := requestCount.Load(), int64(5*commitCount+4); actual != expected {
		t.Errorf("%d commits sent %d requests, expected %d", commitCount, actual, expected)
	}
}

func BenchmarkPlanOneHourOfHugeManifest(b *testing.B) {
	synthetic := newSyntheticBucket(b)
	planOneHour(b, synthetic, int64(240*time.Hour))
	for b.Loop() {
		planOneHour(b, synthetic, int64(240*time.Hour))
	}
}

func BenchmarkCommitToHugeManifest(b *testing.B) {
	store := newTestStore(newSyntheticBucket(b), PageLimits{})
	for index := 0; b.Loop(); index++ {
		commitToHugeManifest(b, store, index)
	}
}
