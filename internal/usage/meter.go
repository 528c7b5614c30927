package usage

import (
	"context"
	"errors"
	"fmt"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/parallel"
	"ringlog/internal/quorum"
	"ringlog/internal/sched"
	"ringlog/internal/storage/merge"
)

const (
	maxParallelTenants = 16
	// maxMeasurementAttempts bounds how often a measurement restarts because one of its objects was replaced.
	maxMeasurementAttempts = 4
)

// Measurement describes one version of a tenant's manifest.
type Measurement struct {
	// TotalBytes is the size of all distinct entries that the tenant has published, including expired and deleted ones.
	TotalBytes int64 `cbor:"1,keyasint,omitempty"`
	// ResetVersion is that of catalog.IngestionCounter.
	ResetVersion uint64 `cbor:"2,keyasint,omitempty"`
	StoredBytes  int64  `cbor:"3,keyasint,omitempty"`
	// UndecidedBytes is the size of the entries that were not compared with their possible copies. TotalBytes excludes them, so
	// it is never too high. Compaction checks their objects, and a later measurement then includes the distinct ones.
	UndecidedBytes int64 `cbor:"4,keyasint,omitempty"`
	// Recent links the totals before and after a rebuild.
	Recent RecentBytes `cbor:"5,keyasint,omitempty"`
	// Retained is like Recent, but starts after all that retentions and deletions select. It is zero unless that is earlier.
	Retained RecentBytes `cbor:"6,keyasint,omitzero" since:"2"`
	// OmissionCount and AbandonedBytes are those of catalog.RemovalRecord.
	OmissionCount  uint64 `cbor:"7,keyasint,omitempty" since:"2"`
	AbandonedBytes int64  `cbor:"8,keyasint,omitempty" since:"2"`
}

// addStoredBytes adds to Recent and Retained.
func (m *Measurement) addStoredBytes(timeRange model.TimeRange, rawBytes int64) {
	m.Recent.addBytes(timeRange, rawBytes)
	if m.Retained.Day != 0 {
		m.Retained.addBytes(timeRange, rawBytes)
	}
}

// addEntries counts rawBytes, which is negative for duplicates, of a section with timeRange.
func (m *Measurement) addEntries(timeRange model.TimeRange, rawBytes int64) {
	m.TotalBytes += rawBytes
	m.addStoredBytes(timeRange, rawBytes)
}

func (m *Measurement) excludeUndecided(rawBytes int64) {
	m.TotalBytes -= rawBytes
	m.UndecidedBytes += rawBytes
}

// BatchResult is the result of MeasureTenants.
type BatchResult struct {
	// Measurements has an element for each tenant, which is nil after a failure.
	Measurements []*Measurement `cbor:"1,keyasint"`
	Error        string         `cbor:"2,keyasint"`
}

// MeasureTenants measures the published data of tenants.
func (s *Service) MeasureTenants(ctx context.Context, tenants []string) (BatchResult, error) {
	result := BatchResult{Measurements: make([]*Measurement, len(tenants))}
	err := parallel.Runner{}.RunTasks(len(tenants), maxParallelTenants, func(index int) error {
		measurement, err := meter{s.config, tenants[index], memory.Compaction, sched.Compaction}.measureTenant(ctx, false)
		if err == nil {
			result.Measurements[index] = &measurement
		}
		return err
	})
	if err != nil {
		result.Error = err.Error()
	}
	return result, ctx.Err()
}

// meter measures one tenant, with the resources of a sample or of the tenant's own request.
type meter struct {
	Config
	tenant      string
	memoryClass memory.Class
	slotClass   sched.Class
}

// measureTenant needs includesPacks unless the cluster has just published all of them.
func (m meter) measureTenant(ctx context.Context, includesPacks bool) (measurement Measurement, err error) {
	for attempt := 1; ; attempt++ {
		var level0 []quorum.ListedObject
		if includesPacks && m.ListLevel0 != nil {
			if level0, err = m.ListLevel0(ctx, m.tenant); err != nil {
				return measurement, err
			}
		}
		manifest, err := m.Store.ReadManifest(ctx, m.tenant)
		if err == nil {
			measurement, err = m.measureManifest(ctx, manifest, level0)
		}
		if err == nil {
			return measurement, nil
		}
		if !errors.Is(err, bucket.ErrNotFound) || attempt == maxMeasurementAttempts {
			return measurement, fmt.Errorf("measure tenant %q: %w", m.tenant, err)
		}
	}
}

// measureManifest subtracts from the manifest's counter the duplicates that no merge has removed yet. Checked objects share
// no entry, so each duplicate is in an unchecked one. It adds the packs among level0, which was listed before manifest was read.
func (m meter) measureManifest(ctx context.Context, manifest *catalog.Manifest, level0 []quorum.ListedObject) (Measurement, error) {
	counter, record := manifest.GetIngestionCounter(), manifest.GetRemovalRecord()
	measurement := Measurement{
		TotalBytes: counter.RawBytes, ResetVersion: counter.ResetVersion, OmissionCount: record.OmissionCount, AbandonedBytes: record.AbandonedBytes,
	}
	measurement.Recent.Day = merge.GetDay(m.Now().UnixNano())
	if day := m.getFirstIntactDay(m.tenant, manifest) + 1; day < measurement.Recent.Day {
		measurement.Retained.Day = day
	}
	var unchecked []objectGroup
	for _, object := range level0 {
		if object.ID.IsPack() && !manifest.GetSourceIDs(object.Partition).Contains(object.ID) {
			measurement.addEntries(object.Section.TimeRange, object.Section.RawBytes)
			measurement.StoredBytes += object.Section.Length
			input := merge.Input{{Key: catalog.Level0Key(object.Partition, object.ID), Summary: object.Section}}
			unchecked = append(unchecked, objectGroup{packs: []merge.Input{input}, timeRange: object.Section.TimeRange})
		}
	}
	for object, err := range manifest.ScanObjects(ctx, catalog.Filter{TimeRange: model.AllTime}) {
		if err != nil {
			return Measurement{}, err
		}
		measurement.StoredBytes += object.Size
		if object.IsSpare {
			continue
		}
		measurement.addStoredBytes(object.Section.TimeRange, object.Section.RawBytes)
		switch {
		case object.IsChecked:
		case len(unchecked) < m.maxObjectCount:
			unchecked = append(unchecked, objectGroup{objects: []catalog.Object{object}, timeRange: object.Section.TimeRange})
		default:
			measurement.excludeUndecided(object.Section.RawBytes)
		}
	}
	search := duplicateSearch{meter: m, measurement: &measurement}
	for _, group := range joinOverlappingGroups(unchecked) {
		if err := search.subtractGroupDuplicates(ctx, manifest, group); err != nil {
			return Measurement{}, err
		}
	}
	return measurement, nil
}
