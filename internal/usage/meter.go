package usage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"ringlog/internal/block"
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
	maxDecodedBytes = 1 << 30
	maxObjectCount  = 4096
	// initialKeyBytes suffices for the stream keys of most tenants.
	initialKeyBytes = 512 << 10
	// probeBytes is the memory of a batch of entries and of one block of a checked object.
	probeBytes = 2 << 20
)

// Measurement describes one version of a tenant's manifest.
type Measurement struct {
	// TotalBytes is the size of all distinct entries that the tenant has published, including expired and deleted ones.
	TotalBytes int64 `cbor:"1,keyasint,omitempty"`
	// ResetVersion is that of catalog.IngestionCounter.
	ResetVersion uint64 `cbor:"2,keyasint,omitempty"`
	StoredBytes  int64  `cbor:"3,keyasint,omitempty"`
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
	counter := manifest.GetIngestionCounter()
	measurement := Measurement{TotalBytes: counter.RawBytes, ResetVersion: counter.ResetVersion}
	var unchecked []objectGroup
	for _, object := range level0 {
		if object.ID.IsPack() && !manifest.GetSourceIDs(object.Partition).Contains(object.ID) {
			measurement.TotalBytes += object.Section.RawBytes
			measurement.StoredBytes += object.Section.Length
			input := merge.Input{{Key: catalog.Level0Key(object.Partition, object.ID), Summary: object.Section}}
			unchecked = append(unchecked, objectGroup{packs: []merge.Input{input}, timeRange: object.Section.TimeRange, rawBytes: object.Section.RawBytes})
		}
	}
	for object, err := range manifest.ScanObjects(ctx, catalog.Filter{TimeRange: model.AllTime}) {
		if err != nil {
			return Measurement{}, err
		}
		measurement.StoredBytes += object.Size
		if !object.IsChecked && !object.IsJoined && len(unchecked) < maxObjectCount {
			unchecked = append(unchecked, objectGroup{objects: []catalog.Object{object}, timeRange: object.Section.TimeRange, rawBytes: object.Section.RawBytes})
		}
	}
	var decodedBytes int64
	for _, group := range joinOverlappingGroups(unchecked) {
		if decodedBytes+group.rawBytes > maxDecodedBytes {
			continue
		}
		checked, _, err := manifest.ListLeadingObjects(ctx, group.timeRange, catalog.ListLimit{ObjectCount: maxObjectCount, IsBackward: true})
		if err != nil {
			return Measurement{}, err
		}
		checked = slices.DeleteFunc(checked, func(object catalog.Object) bool { return !object.IsChecked })
		inputs := append(merge.NewInputs(merge.GroupSortedRuns(group.objects)), group.packs...)
		if len(inputs)+len(checked) == 1 {
			continue
		}
		decodedBytes += group.rawBytes
		if counts, err := m.countDistinctEntries(ctx, inputs, checked); err == nil {
			measurement.TotalBytes -= group.rawBytes - counts.RawBytes
		} else if !errors.Is(err, block.ErrMemoryLimit) {
			return Measurement{}, err
		}
	}
	return measurement, nil
}

// objectGroup holds objects whose time ranges overlap. Copies have one timestamp, so no two groups share an entry.
type objectGroup struct {
	objects   []catalog.Object
	packs     []merge.Input
	timeRange model.TimeRange
	rawBytes  int64
}

func joinOverlappingGroups(parts []objectGroup) (groups []objectGroup) {
	slices.SortFunc(parts, func(a, b objectGroup) int { return cmp.Compare(a.timeRange.Min, b.timeRange.Min) })
	for _, part := range parts {
		if len(groups) == 0 || !groups[len(groups)-1].timeRange.Overlaps(part.timeRange) {
			groups = append(groups, objectGroup{timeRange: model.EmptyTimeRange})
		}
		group := &groups[len(groups)-1]
		group.objects, group.packs = append(group.objects, part.objects...), append(group.packs, part.packs...)
		group.timeRange = group.timeRange.Union(part.timeRange)
		group.rawBytes += part.rawBytes
	}
	return groups
}

// countDistinctEntries counts the entries of inputs that checked lacks. It returns block.ErrMemoryLimit if their merge is too large.
func (m meter) countDistinctEntries(ctx context.Context, inputs []merge.Input, checked []catalog.Object) (merge.Counts, error) {
	maxKeyBytes := (m.Memory.GetMaxBytes(memory.Compaction) - estimateMemory(inputs, 0)) / 2
	if maxKeyBytes < initialKeyBytes {
		return merge.Counts{}, block.ErrMemoryLimit
	}
	counts, err := m.countWithinLimit(ctx, inputs, checked, initialKeyBytes)
	if errors.Is(err, block.ErrMemoryLimit) {
		return m.countWithinLimit(ctx, inputs, checked, maxKeyBytes)
	}
	return counts, err
}

func estimateMemory(inputs []merge.Input, maxKeyBytes int64) int64 {
	return merge.EstimateScanMemory(inputs) + 2*maxKeyBytes + probeBytes
}

func (m meter) countWithinLimit(ctx context.Context, inputs []merge.Input, checked []catalog.Object, maxKeyBytes int64) (merge.Counts, error) {
	request := memory.Request{Class: m.memoryClass, Tenant: m.tenant, Bytes: estimateMemory(inputs, maxKeyBytes)}
	reservation, err := m.Memory.Reserve(ctx, request)
	if err != nil {
		return merge.Counts{}, err
	}
	defer reservation.Release()
	slot, err := m.Scheduler.Acquire(ctx, sched.Request{Class: m.slotClass, Tenant: m.tenant})
	if err != nil {
		return merge.Counts{}, err
	}
	defer slot.Release()
	return merge.CountEntriesInSlot(ctx, slot, m.Store, inputs, maxKeyBytes, checked)
}
