package usage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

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
	// These limits bound the search for one tenant's duplicates. Those beyond them count until a merge removes them.
	maxDecodedBytes  = 1 << 30
	maxProbedObjects = 4096
)

// Measurement describes the data of one tenant at one instant.
type Measurement struct {
	// TotalBytes is the size of all distinct entries that the tenant has sent, including expired and deleted ones.
	TotalBytes int64 `json:"total_bytes,omitzero" cbor:"1,keyasint"`
	// ResetVersion is that of catalog.IngestionCounter.
	ResetVersion uint64 `json:"reset_version,omitzero" cbor:"2,keyasint"`
	StoredBytes  int64  `json:"stored_bytes,omitzero" cbor:"3,keyasint"`
	// RootETag is empty if the tenant has unpublished data. Otherwise the measurement follows from this manifest alone.
	RootETag bucket.ETag `json:"root_etag,omitzero" cbor:"4,keyasint"`
}

// BatchResult is the result of MeasureTenants.
type BatchResult struct {
	// Measurements has an element for each tenant, which is nil after a failure.
	Measurements []*Measurement `cbor:"1,keyasint"`
	Error        string         `cbor:"2,keyasint"`
}

// MeasureTenants measures the flushed data of tenants.
func (s *Service) MeasureTenants(ctx context.Context, tenants []string) (BatchResult, error) {
	result := BatchResult{Measurements: make([]*Measurement, len(tenants))}
	err := parallel.Runner{}.RunTasks(len(tenants), maxParallelTenants, func(index int) error {
		for attempt := 1; ; attempt++ {
			measurement, err := s.measureTenant(ctx, tenants[index], attempt > 1)
			if err == nil {
				result.Measurements[index] = &measurement
				return nil
			}
			if !errors.Is(err, bucket.ErrNotFound) || attempt == maxMeasurementAttempts {
				return fmt.Errorf("tenant %q: %w", tenants[index], err)
			}
		}
	})
	if err != nil {
		result.Error = err.Error()
	}
	return result, ctx.Err()
}

// measureTenant lists the replicas before the manifest, as a query does, so it finds each entry at least once. checksLedgers
// omits the level-0 objects that a replica still lists after their deletion.
func (s *Service) measureTenant(ctx context.Context, tenant string, checksLedgers bool) (Measurement, error) {
	level0Objects, err := s.config.ListLevel0(ctx, tenant)
	if err != nil {
		return Measurement{}, err
	}
	published := catalog.Level0Set{}
	if checksLedgers {
		for _, object := range level0Objects {
			if err := published.LoadLedger(ctx, s.config.Store, object.Partition); err != nil {
				return Measurement{}, err
			}
		}
	}
	manifest, err := s.config.Store.ReadManifest(ctx, tenant)
	if err != nil {
		return Measurement{}, err
	}
	return s.measureObjects(ctx, manifest, slices.DeleteFunc(level0Objects, func(object quorum.ListedObject) bool {
		return published[object.Partition].Contains(object.ID) || manifest.GetSourceIDs(object.Partition).Contains(object.ID)
	}))
}

func (s *Service) measureObjects(ctx context.Context, manifest *catalog.Manifest, unpublished []quorum.ListedObject) (Measurement, error) {
	counter := manifest.GetIngestionCounter()
	measurement := Measurement{TotalBytes: counter.RawBytes, ResetVersion: counter.ResetVersion}
	if len(unpublished) == 0 {
		measurement.RootETag = manifest.GetRootETag()
	}
	var unchecked []merge.Section
	for _, object := range unpublished {
		measurement.TotalBytes += object.Section.RawBytes
		measurement.StoredBytes += object.Section.Length
		unchecked = append(unchecked, merge.Section{Key: catalog.Level0Key(object.Partition, object.ID), Summary: object.Section})
	}
	for object, err := range manifest.ScanObjects(ctx, catalog.Filter{TimeRange: model.AllTime}) {
		if err != nil {
			return Measurement{}, err
		}
		measurement.StoredBytes += object.Size
		if !object.IsChecked {
			unchecked = append(unchecked, merge.NewInput([]catalog.Object{object})...)
		}
	}
	var decodedBytes int64
	for _, group := range groupOverlappingSections(unchecked) {
		if decodedBytes+group.rawBytes > maxDecodedBytes {
			continue
		}
		checked, _, err := manifest.ListLeadingObjects(ctx, group.timeRange, catalog.ListLimit{ObjectCount: maxProbedObjects, IsBackward: true}, catalog.ListFilter{})
		if err != nil {
			return Measurement{}, err
		}
		checked = slices.DeleteFunc(checked, func(object catalog.Object) bool { return !object.IsChecked })
		if len(group.inputs)+len(checked) == 1 {
			continue
		}
		duplicateBytes, err := s.countDuplicateBytes(ctx, group, checked)
		if err != nil {
			return Measurement{}, err
		}
		decodedBytes += group.rawBytes
		measurement.TotalBytes -= duplicateBytes
	}
	return measurement, nil
}

// sectionGroup holds sections whose time ranges overlap. Copies have one timestamp, so no two groups share an entry.
type sectionGroup struct {
	inputs    []merge.Input
	timeRange model.TimeRange
	rawBytes  int64
}

func groupOverlappingSections(sections []merge.Section) (groups []sectionGroup) {
	slices.SortFunc(sections, func(a, b merge.Section) int { return cmp.Compare(a.Summary.TimeRange.Min, b.Summary.TimeRange.Min) })
	for _, section := range sections {
		if len(groups) == 0 || !groups[len(groups)-1].timeRange.Overlaps(section.Summary.TimeRange) {
			groups = append(groups, sectionGroup{timeRange: model.EmptyTimeRange})
		}
		group := &groups[len(groups)-1]
		group.inputs = append(group.inputs, merge.Input{section})
		group.timeRange = group.timeRange.Union(section.Summary.TimeRange)
		group.rawBytes += section.Summary.RawBytes
	}
	return groups
}

// countDuplicateBytes returns the size of the entries of group that repeat another one, or one of checked. It returns 0 for
// a group whose merge does not fit in memory.
func (s *Service) countDuplicateBytes(ctx context.Context, group sectionGroup, checked []catalog.Object) (int64, error) {
	tenant := group.inputs[0][0].Summary.Tenant
	request := memory.Request{Class: memory.Compaction, Tenant: tenant, Bytes: merge.EstimateScanMemory(group.inputs)}
	if request.Bytes > s.config.Memory.GetMaxBytes(request.Class) {
		return 0, nil
	}
	reservation, err := s.config.Memory.Reserve(ctx, request)
	if err != nil {
		return 0, err
	}
	defer reservation.Release()
	slot, err := s.config.Scheduler.Acquire(ctx, sched.Request{Class: sched.Compaction, Tenant: tenant})
	if err != nil {
		return 0, err
	}
	defer slot.Release()
	counts, err := merge.CountEntriesInSlot(ctx, slot, s.config.Store, group.inputs, group.timeRange, checked...)
	return group.rawBytes - counts.RawBytes, err
}
