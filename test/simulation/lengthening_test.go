package simulation

import (
	"context"
	"encoding/binary"
	"log/slog"
	"math"
	"slices"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/catalog"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/tenant"
)

// endRetention lengthens the retention of expiringTenant through real settings, which have a bucket of their own, and sets
// world.expiries. Setting world.retention to 0 stands for their hold.
func (n *node) endRetention(previous time.Duration) error {
	ctx, w := context.Background(), n.world
	w.retention = 0
	firstSparedTimestamp := int64(math.MaxInt64)
	store, err := tenant.NewStore(tenant.Config{
		Bucket: buckettest.NewMemory(), ReadExpiries: n.catalog.ReadExpiries, GetTime: w.getTime, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return err
	}
	store.StoredEntries = tenant.StoredEntries{
		Publish: func(context.Context) error { return nil },
		FindHarmlessCutoff: func(_ context.Context, id string, deletion model.Deletion) (int64, error) {
			cutoff, err := n.storage.FindHarmlessCutoff(ctx, id, deletion)
			if err != nil {
				cutoff = math.MinInt64
			}
			if cutoff < deletion.TimeRange.Max {
				firstSparedTimestamp = cutoff + 1
			}
			return cutoff, err
		},
	}
	for _, retention := range []time.Duration{2 * previous, previous, 2 * time.Hour} {
		if err == nil {
			err = store.UpdateOverrides(ctx, expiringTenant, true, func(tenant.Overrides) (tenant.Overrides, error) {
				return tenant.Overrides{Retention: tenant.Duration(retention)}, nil
			})
		}
	}
	if err == nil {
		if w.firstSparedTimestamp = firstSparedTimestamp; firstSparedTimestamp < math.MaxInt64 {
			w.countEvent(earlierCutoffEvent)
		}
		w.expiries, err = logql.CompileDeletions(store.GetDeletions(expiringTenant, w.getTime))
	}
	return err
}

func (w *world) getExpiries(tenant string) block.Exclusions {
	if tenant == expiringTenant {
		return w.expiries
	}
	return nil
}

// findEarlierEntries returns the indexes of the entries in the manifest that expiries neither hides nor has exempted.
func (w *world) findEarlierEntries(expiries block.Exclusions) map[int]bool {
	merged := block.Merge(w.openManifest(expiringTenant), block.ScanOptions{TimeRange: model.AllTime, Exclusions: expiries})
	defer merged.Close()
	indexes := map[int]bool{}
	for merged.Next() {
		for _, stored := range merged.Run().Entries {
			if stored.Origin == 0 {
				indexes[int(binary.LittleEndian.Uint32(stored.Line))] = true
			}
		}
	}
	w.checkError(merged.Err())
	return indexes
}

// listRemovedEntries returns the entries that the manifest had at an earlier call, and lacks now.
func (w *world) listRemovedEntries() []*entry {
	w.markCommittedEntries(expiringTenant)
	stored := w.findEarlierEntries(nil)
	return slices.DeleteFunc(slices.Clone(w.entries), func(e *entry) bool { return e.tenant != expiringTenant || !e.isCommitted || stored[e.index] })
}

// addImportedEntry returns a new entry with the timestamp of original. Its arrival is 0, as from the slowest possible clock.
func (w *world) addImportedEntry(original *entry) *entry {
	imported := w.addEntry(expiringTenant)
	imported.timestamp = original.timestamp
	w.encodeEntry(imported, 0)
	return imported
}

const (
	lengtheningEvent   = "a longer retention follows an expiry"
	hiddenCopyEvent    = "an expired entry is stored again, and hidden"
	earlierCutoffEvent = "the cutoff of an expiry may select a stored entry"
)

// startLengthening ends a short retention during the faults, and then imports old entries. The other checks show that none of those
// is hidden. The result checks that no entry is hidden that has stayed in the manifest. It also checks that none has returned
// that had left it, unless the record of its expiry was lost, or its timestamp is among those of stored entries.
func (f *faultInjector) startLengthening() (checkNoReturn func()) {
	shortRetention := f.drawDuration(time.Second, 5*time.Second)
	f.retention = shortRetention
	c, startTime := f.newClient(0), f.now+f.drawDuration(faultPeriod/2, faultPeriod*3/4)
	var removed []*entry
	var storedBefore map[int]bool
	var cutoff int64
	var earlierCount int
	var isLengthened, wasDamaged bool
	var lengthener *node
	f.isDeleted = func(e *entry) bool {
		return e.tenant == expiringTenant && e.timestamp < cutoff && (!isLengthened || e.index < earlierCount)
	}
	f.repeatUntilHealed(250*time.Millisecond, func() {
		if isLengthened {
			imported := f.addImportedEntry(drawElement(f.random, f.entries...))
			f.startTask(c.process, func() { _ = c.pushEntry(imported) })
			return
		}
		if f.damagedDocuments[catalog.ManifestKey(expiringTenant)] {
			wasDamaged = true
		} else {
			removed = f.listRemovedEntries()
			if lengthener == nil {
				storedBefore = f.findEarlierEntries(nil)
			}
		}
		if n := f.nodes[f.drawHost()]; n != nil && n.isServing && f.drawChance(0.2) {
			n.startStorageJob(func() { _ = compactAll(n.storage) }) // Its errors are those of the injected faults.
		}
		if f.now >= startTime && f.retention > 0 {
			cutoff, f.retention = f.getTime().Add(-f.retention).UnixNano(), 0
		}
		if serving := f.getServingNodes(); f.retention == 0 && len(serving) > 0 && !slices.Contains(serving, lengthener) {
			n := drawElement(f.random, serving...)
			lengthener = n
			f.startTask(n.process, func() {
				if n.endRetention(shortRetention) == nil && !isLengthened {
					isLengthened, earlierCount = true, len(f.entries)
					wasDamaged = wasDamaged || f.damagedDocuments[catalog.ManifestKey(expiringTenant)]
				}
				lengthener = nil
			})
		}
	})
	return func() {
		if len(f.expiries) > 0 {
			f.countEvent(lengtheningEvent)
		}
		stored, visible := f.findEarlierEntries(nil), f.findEarlierEntries(f.expiries)
		for _, e := range removed {
			delete(storedBefore, e.index)
			if visible[e.index] && isLengthened && !wasDamaged && e.timestamp < f.firstSparedTimestamp {
				f.fail("expired entry %d has returned", e.index)
			} else if stored[e.index] && !visible[e.index] {
				f.countEvent(hiddenCopyEvent)
			}
		}
		for _, e := range f.entries {
			if storedBefore[e.index] && stored[e.index] && !visible[e.index] && !wasDamaged {
				f.fail("the longer retention hides the stored entry %d", e.index)
			}
		}
	}
}

func TestRandomFaultsWithALongerRetention(t *testing.T) {
	t.Parallel()
	eventCounts := map[string]int{}
	for index := range max(*seedCount/10, 2) {
		w := runSeed(*firstSeed+index, (*faultInjector).startLengthening)
		if w.violation != nil {
			t.Errorf("seed %d: %v", *firstSeed+index, w.violation)
		}
		for _, name := range []string{lengtheningEvent, hiddenCopyEvent, earlierCutoffEvent} {
			eventCounts[name] += w.eventCounts[name]
		}
	}
	if t.Log(eventCounts); eventCounts[lengtheningEvent] == 0 && *seedCount >= defaultSeedCount {
		t.Errorf("in no seed %s", lengtheningEvent)
	}
}
