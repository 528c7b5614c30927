package compactor

import (
	"errors"
	"testing"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/replica"
)

func (f *fixture) requireManifestCount(expected int) {
	f.t.Helper()
	if actual := len(f.listKeys("manifests/")); actual != expected {
		f.t.Fatalf("%d tenants have a manifest, expected %d", actual, expected)
	}
}

func TestRingChangeCommitsOnlyThePackedTenantsThatLeave(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const tenantCount = 100
		f.retention = day
		c := f.startAgingCluster(1, agingLoad{pushesPerSecond: make([]float64, tenantCount), lineBytes: 100, flushAge: time.Minute})
		for index := range tenantCount {
			c.pushEntry(index)
		}
		c.runFor(10 * time.Minute)
		p := c.partitions[0]
		p.SetWritePlacement(1, func(tenant string) bool { return tenant != getAgingTenant(7) })
		p.SetFence(1)
		c.runFor(5 * time.Second)
		if actual := p.GetStatus().OldestPlacement; actual != 1 {
			t.Errorf("the oldest placement is %d, expected 1", actual)
		}
		f.requireManifestCount(1)
		c.requireExactCounts()
		if report := f.verifyBucket(); report.ProblemCount > 0 || report.StoredEntries != tenantCount {
			t.Errorf("the report is %+v, expected %d entries and no problem", report, tenantCount)
		}

		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		f.requireManifestCount(tenantCount)
		if keys := f.listKeys("level0/"); len(keys) > 0 {
			t.Errorf("the objects %v remain after a forced compaction", keys)
		}
	})
}

func TestDamagedSectionMakesPackingPublishTheOtherObjects(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		objects := f.flushTenants(2, 300)
		restore := f.corruptObject(catalog.Level0Key(1, objects[0].ID), 1)
		outputs, err := f.flusher.Pack(t.Context(), replica.PackRequest{
			Objects: objects, Series: []model.Series{model.FirstPackSeries},
			AllocateID: func(series model.Series) model.ID { return series.NewID(f.writer, 1) },
		})
		if _, isPartial := errors.AsType[*replica.PartialPublishError](err); !isPartial || len(outputs) > 0 {
			t.Fatalf("Pack returned %d objects and error %v, expected none and a partial failure", len(outputs), err)
		}
		f.requirePublished(objects[0], false)
		f.requirePublished(objects[1], true)
		restore()
		requireNoError(t, f.flusher.Publish(t.Context(), objects))
		f.requireEntries(1)
	})
}
