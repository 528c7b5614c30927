package catalog

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/model"
	"ringlog/internal/parallel"
	"ringlog/internal/version"
	"ringlog/internal/wait"
)

// Environment supplies everything nondeterministic to a Store.
type Environment struct {
	// Incarnation is part of every key that the Store allocates. No other Store may have the same one.
	Incarnation model.Incarnation
	Now         func() time.Time
	// MonotonicNow measures durations, which a step of Now must not change. It defaults to Now.
	MonotonicNow func() time.Time
	// Sleep returns after duration, or with the error of ctx.
	Sleep  func(ctx context.Context, duration time.Duration) error
	Random func() uint64
	parallel.Runner
}

// maxParallelPageReads bounds the page requests that one listing has in flight.
const maxParallelPageReads = 64

// NewSystemEnvironment returns the environment of a production process, with a new incarnation.
func NewSystemEnvironment() Environment {
	return Environment{
		Incarnation:  model.NewIncarnation(),
		Now:          time.Now,
		MonotonicNow: time.Now,
		Random:       rand.Uint64,
		Sleep: func(ctx context.Context, duration time.Duration) error {
			wait.Sleep(ctx, duration)
			return ctx.Err()
		},
	}
}

// PageLimits bounds the parts of a manifest. Each limit is at least 2.
type PageLimits struct {
	// RootObjects is the number of objects that the root lists itself, unless its commits are large; see getRootCapacity.
	RootObjects int
	// LeafObjects is the number of objects in a leaf page.
	LeafObjects int
	// Children is the number of pages that the root or an interior page refers to.
	Children int
}

// defaultPageLimits keeps at least 33 million objects within two levels of pages, even if every page is half full.
var defaultPageLimits = PageLimits{RootObjects: 128, LeafObjects: 2048, Children: 256}

const defaultCacheBytes = 16 << 20

// Config configures a Store or a Catalog. Only Bucket is required.
type Config struct {
	Bucket bucket.Bucket
	// EndpointCount is the number of endpoints among which Bucket divides its keys. It only affects the cost of listings.
	EndpointCount int
	// CacheBytes bounds the memory of cached roots and pages. The default is 16 MiB.
	CacheBytes int64
	// Environment defaults to NewSystemEnvironment().
	Environment *Environment
	// GetSettingsVersion, if not nil, invalidates all cached roots when its result grows. A longer retention would otherwise expose the
	// expired objects of a cached manifest.
	GetSettingsVersion func() uint64
	// RaiseMark increases a mark that the queries of every node pass to GetManifest. It is nil where no node runs.
	RaiseMark func(context.Context) error
	// ListRingPartitions, if not nil, returns the partitions of the ring. Those may have level-0 objects, but no ledger yet.
	ListRingPartitions func(context.Context) ([]model.PartitionID, error)
	// IsFeatureActive is version.Gate.IsActive. If it is nil, no feature is active.
	IsFeatureActive func(version.Feature) bool
	// Peers is nil where no node runs.
	Peers Peers
	// ShareRead lets a simulation replace the goroutine of a Catalog's shared read.
	ShareRead ReadSharer
	// PageLimits is for tests, which need deep manifests with few objects.
	PageLimits PageLimits
}

// Store reads and changes manifests and ledgers. It is safe for concurrent use.
type Store struct {
	bucket        bucket.Bucket
	endpointCount int
	environment   Environment
	limits        PageLimits
	lastSequence  atomic.Uint64
	freshness     freshnessTracker
	raiseMark     func(context.Context) error
	peers         Peers
	versions      document.Tracker[markerPayload]
	roots         *otter.Cache[string, *cachedRoot]
	pages         *otter.Cache[string, *page]
	replaced      replacedPages
	// lastUploads maps a tenant to the latest modification time of the unreferenced objects that its last collection spared.
	lastUploads sync.Map

	listRingPartitions func(context.Context) ([]model.PartitionID, error)
	isFeatureActive    func(version.Feature) bool
	// markedPartitions has a key for each partition whose MarkPartition has succeeded.
	markedPartitions sync.Map
}

// NewStore returns a Store. It starts no goroutine.
func NewStore(config Config) *Store {
	if config.CacheBytes <= 0 {
		config.CacheBytes = defaultCacheBytes
	}
	if config.Environment == nil {
		config.Environment = new(NewSystemEnvironment())
	}
	environment := *config.Environment
	if environment.MonotonicNow == nil {
		environment.MonotonicNow = environment.Now
	}
	if config.PageLimits == (PageLimits{}) {
		config.PageLimits = defaultPageLimits
	}
	return &Store{
		bucket:        config.Bucket,
		endpointCount: config.EndpointCount,
		environment:   environment,
		limits:        config.PageLimits,
		raiseMark:     config.RaiseMark,
		peers:         config.Peers,
		freshness:     freshnessTracker{getSettingsVersion: config.GetSettingsVersion},
		roots: newCache(config.CacheBytes/4, func(cached *cachedRoot) int {
			return cached.snapshot.Value.estimateMemory()
		}),
		pages: newCache(config.CacheBytes/4*3, (*page).estimateMemory),

		listRingPartitions: config.ListRingPartitions,
		isFeatureActive:    config.IsFeatureActive,
	}
}

func newCache[Value any](capacityBytes int64, estimateMemory func(Value) int) *otter.Cache[string, Value] {
	return otter.Must(&otter.Options[string, Value]{
		MaximumWeight: uint64(capacityBytes),
		Weigher:       func(key string, value Value) uint32 { return uint32(len(key) + estimateMemory(value)) },
		Executor:      func(task func()) { task() },
	})
}

// Bucket returns the bucket that the Store uses.
func (s *Store) Bucket() bucket.Bucket { return s.bucket }

// Environment returns the environment that the Store uses.
func (s *Store) Environment() Environment { return s.environment }

func (s *Store) allocateID(epoch uint64) ObjectID {
	return ObjectID{Epoch: epoch, Writer: s.environment.Incarnation, Sequence: s.lastSequence.Add(1)}
}

// ListTenants returns the tenants that have a manifest, in key order. Every tenant with a data object has one.
func (s *Store) ListTenants(ctx context.Context) ([]string, error) {
	var tenants []string
	err := s.bucket.List(bucket.WithRepeatedReads(ctx), manifestPrefix, func(info bucket.ObjectInfo) error {
		if tenant, ok := ParseManifestKey(info.Key); ok {
			tenants = append(tenants, tenant)
		}
		return nil
	})
	return tenants, err
}

// IsFeatureActive reports whether the writers of s may use feature.
func (s *Store) IsFeatureActive(feature version.Feature) bool {
	return s.isFeatureActive != nil && s.isFeatureActive(feature)
}
