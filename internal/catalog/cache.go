package catalog

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"ringlog/internal/status"
)

// Marks says how fresh a manifest must be. Each key names a counter that increases after a commit that its owner
// relies on: there is one for each replica incarnation, and one for the ring version.
//
// A cached manifest is used only if, for every key, a value at least as high was passed in before that manifest was
// read from the bucket (T3). A replica raises its mark when it drops a notice, after a commit or a deferral. The other changes
// that add entries to a manifest call InvalidateOnAllNodes.
type Marks map[string]uint64

// ManifestTTL bounds the age of a cached manifest while the bucket answers. It is well below the default deletion delay, so that readers
// rarely meet a deleted object. Correctness does not depend on it.
const ManifestTTL = time.Minute

// maxTrackedMarks bounds the memory of a freshnessTracker.
const maxTrackedMarks = 1 << 14

// freshnessTracker orders marks, invalidations and reads on one logical clock.
type freshnessTracker struct {
	// getSettingsVersion may be nil. settingsVersion is its highest result.
	getSettingsVersion func() uint64
	settingsVersion    uint64

	mutex sync.Mutex
	clock uint64
	// resetAt is when the maps were last cleared, or the settings changed. It stands in for every invalidation before that.
	resetAt       uint64
	marks         map[string]observedMark
	invalidatedAt map[string]uint64
}

// observedMark is the highest value of a mark, and when it was first passed in.
type observedMark struct {
	value, observedAt uint64
}

// advanceClockLocked returns a new time, and makes room for one more map entry.
func (t *freshnessTracker) advanceClockLocked() uint64 {
	t.clock++
	if t.marks == nil || len(t.marks)+len(t.invalidatedAt) >= maxTrackedMarks {
		t.marks, t.invalidatedAt, t.resetAt = map[string]observedMark{}, map[string]uint64{}, t.clock
	}
	return t.clock
}

// observeMarks returns the earliest time at which a read of the tenant's manifest may have started to satisfy marks.
func (t *freshnessTracker) observeMarks(tenant string, marks Marks) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.getSettingsVersion != nil {
		if version := t.getSettingsVersion(); version > t.settingsVersion {
			t.settingsVersion = version
			t.resetAt = t.advanceClockLocked()
		}
	}
	required := max(t.resetAt, t.invalidatedAt[tenant])
	hasNewMark := false
	for key, value := range marks {
		observed, isKnown := t.marks[key]
		hasNewMark = hasNewMark || !isKnown || value > observed.value
		required = max(required, observed.observedAt)
	}
	if !hasNewMark {
		return required
	}
	now := t.advanceClockLocked()
	for key, value := range marks {
		if observed, isKnown := t.marks[key]; !isKnown || value > observed.value {
			t.marks[key] = observedMark{value, now}
		}
	}
	return now
}

func (t *freshnessTracker) invalidate(tenant string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.advanceClockLocked()
	t.invalidatedAt[tenant] = now
}

func (t *freshnessTracker) getTime() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.clock
}

// cachedRoot is a root, and when the read that returned it started, on the logical clock and on the monotonic clock.
type cachedRoot struct {
	snapshot  rootSnapshot
	startedAt uint64
	readTime  time.Time
	// isRefuted is set once a later read has found the manifest unreadable.
	isRefuted atomic.Bool
}

// GetManifest returns a manifest of the tenant that is fresh enough for marks, from the cache if possible.
func (s *Store) GetManifest(ctx context.Context, tenant string, marks Marks) (*Manifest, error) {
	if cached := s.getCachedRoot(tenant, s.freshness.observeMarks(tenant, marks)); cached != nil && !s.isExpired(cached) {
		return s.newManifest(tenant, cached.snapshot), nil
	}
	return s.refreshManifest(ctx, tenant)
}

// Invalidate makes later calls of GetManifest return a manifest that was read from the bucket after this call.
func (s *Store) Invalidate(tenant string) { s.freshness.invalidate(tenant) }

// InvalidateOnAllNodes follows a rebuild, an abandonment or the end of a deferral, in which no replica takes part.
func (s *Store) InvalidateOnAllNodes(ctx context.Context, tenant string) error {
	if s.raiseMark == nil {
		return nil
	}
	if err := s.raiseMark(ctx); err != nil {
		// The cause is not wrapped, because damage of the ring is not damage of the manifest.
		return status.Errorf(status.Unavailable, "invalidate the cached manifests of tenant %q: %s", tenant, err.Error())
	}
	return nil
}

// getCachedRoot returns nil unless the cache has a root under key whose read started at or after required.
func (s *Store) getCachedRoot(key string, required uint64) *cachedRoot {
	cached, isCached := s.roots.GetIfPresent(key)
	if !isCached || cached.startedAt < required || cached.isRefuted.Load() {
		return nil
	}
	return cached
}

func (s *Store) isExpired(cached *cachedRoot) bool {
	return s.environment.MonotonicNow().Sub(cached.readTime) >= ManifestTTL
}

// newCachedRoot returns the entry for a read that starts now.
func (s *Store) newCachedRoot() *cachedRoot {
	return &cachedRoot{startedAt: s.freshness.getTime(), readTime: s.environment.MonotonicNow()}
}

func (s *Store) refreshManifest(ctx context.Context, tenant string) (*Manifest, error) {
	refreshed := s.newCachedRoot()
	var previous rootSnapshot
	if cached, ok := s.roots.GetIfPresent(tenant); ok {
		previous = cached.snapshot
	}
	manifest, err := s.readManifest(ctx, tenant, previous)
	if err != nil {
		return nil, err
	}
	if err := manifest.CheckCompleteness(); err != nil {
		return nil, err
	}
	refreshed.snapshot = manifest.snapshot
	s.roots.Compute(tenant, func(cached *cachedRoot, isFound bool) (*cachedRoot, otter.ComputeOp) {
		if isFound && (cached.startedAt > refreshed.startedAt || cached.snapshot.Version > manifest.Version()) {
			return cached, otter.CancelOp
		}
		return refreshed, otter.WriteOp
	})
	return manifest, nil
}
