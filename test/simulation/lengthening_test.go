package simulation

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/catalog"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/tenant"
	"ringlog/internal/version"
)

// setStoredRetention gives expiringTenant retention, without a cancel period, in real settings with their own bucket.
func (w *world) setStoredRetention(retention time.Duration) (err error) {
	if w.tenantSettings == nil {
		config := tenant.Config{Bucket: buckettest.NewMemory(), GetTime: w.getTime, Logger: slog.New(slog.DiscardHandler)}
		if w.tenantSettings, err = tenant.NewStore(config); err != nil {
			return err
		}
		w.tenantSettings.IsFeatureActive = func(version.Feature) bool { return true }
	}
	overrides := tenant.Overrides{Retention: tenant.Duration(retention)}
	if w.tenantSettings.GetOverrides(expiringTenant) == overrides {
		return nil
	}
	ctx, replace := context.Background(), func(tenant.Overrides) (tenant.Overrides, error) { return overrides, nil }
	return errors.Join(w.tenantSettings.UpdateOverrides(ctx, expiringTenant, true, replace), w.tenantSettings.EndCancelPeriods(ctx))
}

// recordCutoff implements compactor.Config.RecordCutoff.
func (w *world) recordCutoff(_ context.Context, id string, retention time.Duration, expiryTime time.Time) error {
	if w.retention > 0 {
		// The settings store whole seconds.
		w.checkError(w.setStoredRetention(max(time.Second, w.retention.Truncate(time.Second))))
	}
	return w.tenantSettings.RecordCutoff(context.Background(), id, retention, expiryTime)
}

// endRetention lengthens the retention of expiringTenant, and sets world.expiries to its floors.
func (w *world) endRetention() {
	w.retention = 0
	w.checkError(w.setStoredRetention(1000 * time.Hour))
	var err error
	w.expiries, err = logql.CompileDeletions(w.tenantSettings.GetDeletions(expiringTenant, w.getTime))
	w.checkError(err)
}

// isBelowFloor reports whether a distributor would reject e.
func (w *world) isBelowFloor(e *entry) bool {
	return w.getExpiries(e.tenant).Overlaps(model.TimeRange{Min: e.timestamp, Max: e.timestamp})
}

func (w *world) getExpiries(tenant string) block.Exclusions {
	if tenant == expiringTenant {
		return w.expiries
	}
	return nil
}

// findEarlierEntries returns the indexes of the entries in the manifest that expiries does not hide.
func (w *world) findEarlierEntries(expiries block.Exclusions) map[int]bool {
	merged := block.Merge(w.openManifest(expiringTenant), block.ScanOptions{TimeRange: model.AllTime, Exclusions: expiries})
	defer merged.Close()
	indexes := map[int]bool{}
	for merged.Next() {
		for _, stored := range merged.Run().Entries {
			indexes[int(binary.LittleEndian.Uint32(stored.Line))] = true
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
	lengtheningEvent = "a longer retention follows an expiry"
	hiddenCopyEvent  = "an expired entry is stored again, and hidden"
)

// startLengthening ends a short retention during the faults, and then imports old entries above the floor. The other
// checks show that no entry within the short retention is hidden. The result checks that no entry has returned that had
// left the manifest, even if that was damaged.
func (f *faultInjector) startLengthening() (checkNoReturn func()) {
	f.retention = f.drawDuration(time.Second, 5*time.Second).Truncate(time.Second)
	c, startTime := f.newClient(0), f.now+f.drawDuration(faultPeriod/2, faultPeriod*3/4)
	var removed []*entry
	var cutoff int64
	f.isDeleted = func(e *entry) bool { return e.timestamp < cutoff && f.isBelowFloor(e) }
	f.repeatUntilHealed(250*time.Millisecond, func() {
		if f.retention == 0 {
			if original := drawElement(f.random, f.entries...); original.timestamp >= cutoff {
				imported := f.addImportedEntry(original)
				f.startTask(c.process, func() { _ = c.pushEntry(imported) })
			}
			return
		}
		if !f.damagedDocuments[catalog.ManifestKey(expiringTenant)] {
			removed = f.listRemovedEntries()
		}
		if n := f.nodes[f.drawHost()]; n != nil && n.isServing && f.drawChance(0.2) {
			n.startStorageJob(func() { _ = compactAll(n.storage) }) // Its errors are those of the injected faults.
		}
		if f.now >= startTime {
			cutoff = f.getTime().Add(-f.retention).UnixNano()
			f.endRetention()
		}
	})
	return func() {
		if len(f.expiries) > 0 {
			f.countEvent(lengtheningEvent)
		}
		stored, visible := f.findEarlierEntries(nil), f.findEarlierEntries(f.expiries)
		for _, e := range removed {
			if visible[e.index] && f.retention == 0 {
				f.fail("expired entry %d has returned", e.index)
			} else if stored[e.index] && !visible[e.index] {
				f.countEvent(hiddenCopyEvent)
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
		for _, name := range []string{lengtheningEvent, hiddenCopyEvent} {
			eventCounts[name] += w.eventCounts[name]
		}
	}
	if t.Log(eventCounts); eventCounts[lengtheningEvent] == 0 && *seedCount >= defaultSeedCount {
		t.Errorf("in no seed %s", lengtheningEvent)
	}
}
