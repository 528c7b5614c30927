package tenant

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/model"
)

type simulatedEntry struct {
	model.Entry
	// isPublished holds while the manifest has the entry or its copy, and isUnpublished while only a replica has it.
	isPublished, isUnpublished bool
	// wasRemoved is set by an expiry, and hasNewExpiry until a longer retention follows that.
	wasRemoved, hasNewExpiry bool
	// isProtected is set once no copy may return.
	isProtected bool
}

// expirySimulation runs real settings against a model of the entries and the manifest of "acme".
type expirySimulation struct {
	*Store
	t        *testing.T
	random   *rand.Rand
	now      time.Time
	entries  []*simulatedEntry
	expiries []model.Expiry
}

func newExpirySimulation(t *testing.T, seed uint64) *expirySimulation {
	s := &expirySimulation{Store: newTestStore(t, buckettest.NewMemory(), ""), t: t, random: rand.New(rand.NewPCG(seed, 0)), now: requestTime}
	s.connectRegistry(s.Registry)
	requireNoError(t, s.Start(t.Context(), AuthToken))
	return s
}

func (s *expirySimulation) connectRegistry(registry *Registry) {
	registry.SetExpiryReader(func(context.Context, []string, func(string) bool) (map[string][]model.Expiry, error) {
		return map[string][]model.Expiry{"acme": s.expiries}, nil
	}, StoredEntries{
		Publish: func(context.Context) error {
			s.publishEntries(1)
			return nil
		},
		FindHarmlessCutoff: func(_ context.Context, _ string, deletion model.Deletion) (int64, error) {
			for _, entry := range s.entries {
				if entry.isPublished && entry.isSelectedBy(deletion) {
					deletion.TimeRange.Max = entry.Timestamp - 1
				}
			}
			return deletion.TimeRange.Max, nil
		},
	})
	registry.getTime = func() time.Time { return s.now }
}

func (e *simulatedEntry) isSelectedBy(deletion model.Deletion) bool {
	return deletion.TimeRange.Contains(e.Timestamp) && (deletion.ArrivalEnd == 0 || e.GetLastArrival() < deletion.ArrivalEnd)
}

func (s *expirySimulation) getCutoff() int64 {
	return s.now.Add(-s.GetCachedRetention("acme")).UnixNano()
}

func (s *expirySimulation) pushEntry() {
	age := time.Duration(s.random.Int64N(int64(s.GetCachedRetention("acme"))))
	entry := &simulatedEntry{Entry: model.Entry{Timestamp: s.now.Add(-age).UnixNano(), Arrival: s.now.UnixMicro()}, isUnpublished: true}
	for _, deletion := range slices.Backward(s.GetExpiryDeletions("acme")) {
		if deletion.TimeRange.Contains(entry.Timestamp) {
			entry.ExemptFromExpiry(deletion.ArrivalEnd)
			break
		}
	}
	s.entries = append(s.entries, entry)
}

func (s *expirySimulation) publishEntries(probability float64) {
	for _, entry := range s.entries {
		if entry.isUnpublished && s.random.Float64() < probability {
			entry.isPublished, entry.isUnpublished = true, false
		}
	}
}

// expireEntries spares some entries, as in an object that straddles the cutoff. It records the expiry as package catalog does.
func (s *expirySimulation) expireEntries() {
	lastRemoved := int64(math.MinInt64)
	for _, entry := range s.entries {
		if entry.isPublished && entry.Timestamp < s.getCutoff() && s.random.IntN(10) > 0 {
			entry.isPublished, entry.wasRemoved, entry.hasNewExpiry = false, true, true
			lastRemoved = max(lastRemoved, entry.Timestamp)
		}
	}
	if lastRemoved == math.MinInt64 {
		return
	}
	for _, previous := range s.expiries {
		lastRemoved = max(lastRemoved, previous.Deletion.TimeRange.Max)
	}
	deletion := newExpiryDeletion(min(s.getCutoff()-1, lastRemoved), s.now.Add(model.ExpiryArrivalMargin).UnixMicro())
	s.expiries = []model.Expiry{{Deletion: deletion, SettingsVersion: s.GetVersion()}}
}

// protectRemovedEntries applies the guarantee to the entries of new expiries that are older than every stored one.
func (s *expirySimulation) protectRemovedEntries(isLengthened bool) {
	minTimestamp := int64(math.MaxInt64)
	for _, entry := range s.entries {
		if entry.isPublished || entry.isUnpublished {
			minTimestamp = min(minTimestamp, entry.Timestamp)
		}
	}
	for _, entry := range s.entries {
		entry.isProtected = entry.isProtected || entry.hasNewExpiry && entry.Timestamp < minTimestamp
		entry.hasNewExpiry = entry.hasNewExpiry && !isLengthened
	}
}

func (s *expirySimulation) changeRetention() {
	retention := time.Duration(day) << s.random.IntN(6)
	if retention > s.GetCachedRetention("acme") {
		s.protectRemovedEntries(true)
	}
	requireNoError(s.t, setAcmeRetention(s.Store, retention))
}

// storeCopies stands for a rebuild or a returning node.
func (s *expirySimulation) storeCopies() {
	s.protectRemovedEntries(false)
	requireNoError(s.t, s.HideLateCopies(s.t.Context(), []string{"acme"}))
	for _, entry := range s.entries {
		entry.isPublished = entry.isPublished || entry.wasRemoved && s.random.IntN(2) == 0
	}
}

func (s *expirySimulation) repairSettings() {
	key := rootKey
	if pageKey := getPageKey(s.Registry, getPageIndex("acme")); pageKey != "" && s.random.IntN(2) == 0 {
		key = pageKey
		for _, entry := range s.entries {
			entry.isProtected = false
		}
	}
	s.protectRemovedEntries(true)
	requireNoError(s.t, s.bucket.Delete(s.t.Context(), key))
	repairer := NewRegistry(s.bucket)
	s.connectRegistry(repairer)
	requireNoError(s.t, repairer.RepairSettings(s.t.Context(), true))
	requireNoError(s.t, s.ApplyRetentions(s.t.Context(), true))
}

func TestRandomRetentionChangesKeepStoredEntriesAndHideCopies(t *testing.T) {
	t.Parallel()
	hiddenCopyCount := 0
	for seed := range uint64(20) {
		s := newExpirySimulation(t, seed)
		publishSome := func() { s.publishEntries(0.7) }
		operations := []func(){
			s.pushEntry, s.pushEntry, s.pushEntry, s.pushEntry, publishSome, publishSome, s.expireEntries, s.expireEntries, s.expireEntries,
			s.changeRetention, s.changeRetention, s.storeCopies, s.repairSettings,
		}
		for step := range 100 {
			s.now = s.now.Add(time.Minute + time.Duration(s.random.Int64N(int64(time.Hour))))
			operations[s.random.IntN(len(operations))]()
			deletions := s.GetDeletions("acme", s.getTime)
			for index, entry := range s.entries {
				switch isHidden := slices.ContainsFunc(deletions, entry.isSelectedBy); {
				case isHidden && !entry.wasRemoved:
					t.Fatalf("seed %d, step %d: a deletion selects entry %d, which no expiry has removed", seed, step, index)
				case !entry.isProtected || !entry.isPublished || entry.Timestamp < s.getCutoff():
				case isHidden:
					hiddenCopyCount++
				default:
					t.Fatalf("seed %d, step %d: the expired entry %d has returned", seed, step, index)
				}
			}
		}
	}
	checkEqual(t, true, hiddenCopyCount > 0)
}
