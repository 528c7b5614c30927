package catalog

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/slowtest"
	"ringlog/internal/version"
)

// The burst of the largest tenant commits burstObjects objects each burstInterval, from burstPartitions partitions.
const (
	burstObjects    = 170
	burstInterval   = 500 * time.Millisecond
	burstPartitions = 126
)

// burst is a tenant's owner. It implements Peers, as the only holder of copies.
type burst struct {
	t       testing.TB
	bucket  *buckettest.Memory
	owner   *Catalog
	random  *rand.Rand
	rollups [][]byte
	// commitCount determines the time.
	commitCount atomic.Int64
	copies      sync.Map
	// copyReadCount counts the calls of ReadCopy.
	copyReadCount atomic.Int64
	version       uint64
	obsoleteKeys  []string
}

func newBurst(t testing.TB, cacheBytes int64) *burst {
	b := &burst{t: t, bucket: buckettest.NewMemory(), random: rand.New(rand.NewPCG(1, 2))}
	b.owner = b.newCatalog(cacheBytes)
	for serviceCount := 37; serviceCount <= 40; serviceCount++ {
		rollup, object := Rollup{LabelNames: []string{"cluster", "container", "host", "namespace", "pod", "region",
			"service_name"}}, Object{}
		for index := range serviceCount {
			rollup.Services = append(rollup.Services, fmt.Sprintf("payment-service-%02d", index))
		}
		require.NoError(t, object.SetRollup(rollup))
		b.rollups = append(b.rollups, object.Rollup)
	}
	return b
}

func (b *burst) getTime() time.Time {
	return time.Unix(1_800_000_000, 0).Add(time.Duration(b.commitCount.Load()) * burstInterval)
}

func (b *burst) newCatalog(cacheBytes int64) *Catalog {
	environment := NewSystemEnvironment()
	environment.Now, environment.MonotonicNow = b.getTime, b.getTime
	return New(Config{
		Bucket: b.bucket, CacheBytes: cacheBytes, Environment: &environment, Peers: b,
		IsFeatureActive: func(version.Feature) bool { return true },
	})
}

func (*burst) GetManifestEpoch() uint64                            { return 0 }
func (*burst) PrefetchObjects(context.Context, []Object)           {}
func (*burst) SendReceipts(context.Context, []model.CommitReceipt) {}
func (b *burst) StartCopy(_ context.Context, stored Copy)          { b.copies.Store(stored.Key, stored.Data) }

func (b *burst) StoreCopy(_ context.Context, stored Copy) bool {
	held, _ := b.copies.Swap(stored.Key, stored.Data)
	data, _ := held.([]byte)
	_, hasConflict := stored.CompareRoots(data)
	return hasConflict
}

func (b *burst) ReadCopy(_ context.Context, _, key string, accept func([]byte) error) error {
	b.copyReadCount.Add(1)
	if data, isHeld := b.copies.Load(key); isHeld {
		return accept(data.([]byte))
	}
	return errors.New("no copy")
}

// commitSlices commits one group of slices, each with a checked and a spare object, which end up to 8 s earlier.
func (b *burst) commitSlices() {
	sequence := uint64(b.commitCount.Add(1))
	transaction := beginTransaction(b.t, b.owner.Store)
	change := Change{IsValidated: true}
	for index := range burstObjects {
		allocator := transaction.NewAllocator(0)
		object, end := allocator.NewObject(),
			b.getTime().Add(-time.Duration(b.random.Int64N(int64(8*time.Second)))).UnixNano()
		object.Section = model.Section{
			Tenant: testTenant, Length: 5 << 20, IndexLength: 4 << 10, EntryCount: 21_000, RawBytes: 32 << 20,
			TimeRange: model.TimeRange{Min: end - int64(10*time.Second), Max: end},
		}
		object.Size, object.SortedRun, object.CreatedAt, object.PlacementKey = 5<<20, b.random.Uint64(),
			b.getTime().Unix(), b.random.Uint64()
		object.IsDense, object.IsChecked, object.IsSpare = true, index%2 == 0, index%2 == 1
		object.Rollup = b.rollups[b.random.IntN(len(b.rollups))]
		key := fmt.Appendf(nil, "%0*d", 2*maxKeyBoundBytes, b.random.Uint64())
		object.SetKeyBounds(key[maxKeyBoundBytes:], key[maxKeyBoundBytes:])
		change.Add = append(change.Add, object)
	}
	for partition := range model.PartitionID(burstPartitions) {
		change.Sources = append(change.Sources,
			Source{Partition: partition, IDs: model.NewIDSet(model.ID{Sequence: sequence})})
	}
	obsoleteKeys, err := transaction.Commit(b.t.Context(), change)
	require.NoError(b.t, err)
	for _, key := range b.obsoleteKeys {
		b.copies.Delete(key)
		require.NoError(b.t, b.bucket.Delete(b.t.Context(), key))
	}
	b.version, b.obsoleteKeys = transaction.GetCommittedManifest().Version(), obsoleteKeys
}

// countRecentObjects does what a search of the last 15 minutes needs from reader.
func (b *burst) countRecentObjects(reader *Catalog) (count int) {
	manifest := require.Value(reader.GetRecentManifest(b.t.Context(), testTenant, Requirement{MinVersion: b.version}, nil))
	timeRange := model.TimeRange{Min: b.getTime().Add(-15 * time.Minute).UnixNano(), Max: model.AllTime.Max}
	require.NoError(b.t, manifest.VisitLeaves(b.t.Context(), timeRange, func(leaf Leaf) bool {
		count += len(leaf.Objects)
		return true
	}))
	return count
}

// The cache has room for the recent objects only if they share their roll-ups, and if it evicts the replaced leaves.
func TestOwnerOfABurstReadsNoPageAndNoCopy(t *testing.T) {
	slowtest.SkipIfShort(t)
	const commitCount = 100
	load := newBurst(t, 40<<20)
	load.bucket.SetHook(func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
		err := apply()
		if operation == bucket.OperationGet && err == nil && load.version > 0 && !strings.HasPrefix(key, markerPrefix) {
			t.Errorf("commit %d has downloaded %s", load.commitCount.Load(), key)
		}
		return err
	})
	for index := range commitCount {
		load.commitSlices()
		require.Equal(t, (index+1)*burstObjects, load.countRecentObjects(load.owner))
	}
	require.Equal(t, 0, load.copyReadCount.Load())
	require.Equal(t, commitCount*burstObjects, load.countRecentObjects(load.newCatalog(0)))
}

func BenchmarkBurstOfSlices(b *testing.B) {
	const cacheBytes = (16 << 30) / 32
	for _, objectCount := range []int{100_000, 400_000} {
		load := newBurst(b, cacheBytes)
		reader := load.newCatalog(cacheBytes)
		for range objectCount / burstObjects {
			load.commitSlices()
		}
		for _, name := range []string{"commit", "owner's search", "other search", "repeated search"} {
			b.Run(fmt.Sprintf("%d/%s", objectCount, name), func(b *testing.B) {
				var requestCount atomic.Int64
				load.bucket.SetHook(func(_ context.Context, _ bucket.Operation, _ string, apply func() error) error {
					requestCount.Add(1)
					return apply()
				})
				searcher := map[bool]*Catalog{true: load.owner, false: reader}[name == "owner's search"]
				load.countRecentObjects(searcher)
				load.copyReadCount.Store(0)
				requestCount.Store(0)
				for b.Loop() {
					if name == "commit" {
						load.commitSlices()
						continue
					}
					if name != "repeated search" {
						b.StopTimer()
						previousCount := requestCount.Load()
						load.commitSlices()
						requestCount.Store(previousCount)
						b.StartTimer()
					}
					load.countRecentObjects(searcher)
				}
				runtime.GC()
				b.ReportMetric(float64(requestCount.Load()+load.copyReadCount.Load())/float64(b.N), "requests/op")
				b.ReportMetric(float64(searcher.pages.WeightedSize())/(1<<20), "cached-MiB")
			})
		}
	}
}
