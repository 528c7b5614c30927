package publish

import (
	"context"
	"slices"
	"sync"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/parallel"
	"ringlog/internal/storage/merge"
)

// packMarginDivisor gives the part of Config.PackInterval by which the upload of a pack may follow its mayExpireInPack.
const packMarginDivisor = 32

// packAges summarizes the footers of the unpublished packs of each partition, so that each is read once.
type packAges struct {
	mutex      sync.Mutex
	partitions map[model.PartitionID]*partitionPackAges
}

type partitionPackAges struct {
	ids model.IDSet
	// maxAges holds, by tenant, the highest age of an entry at the upload of its pack.
	maxAges map[string]time.Duration
}

// HasExpiringPack reports whether an unpublished pack has a tenant that the current retention would have kept out of it.
func (p *Publisher) HasExpiringPack(ctx context.Context) (isFound bool, _ error) {
	if p.config.GetShortestRetention == nil {
		return false, nil
	}
	p.packAges.mutex.Lock()
	previous := p.packAges.partitions
	p.packAges.partitions = nil
	p.packAges.mutex.Unlock()
	current := map[model.PartitionID]*partitionPackAges{}
	err := p.store.VisitLevel0(ctx, func(_, unpublished []catalog.Level0Info) error {
		packs := slices.DeleteFunc(unpublished, func(info catalog.Level0Info) bool { return !info.ID.IsPack() })
		if len(packs) == 0 {
			return nil
		}
		ages, err := p.updatePackAges(ctx, previous[packs[0].Partition], packs)
		current[packs[0].Partition] = ages
		for tenant, age := range ages.maxAges {
			isFound = isFound || age+p.config.PackInterval-p.config.PackInterval/packMarginDivisor > p.config.GetShortestRetention(tenant)
		}
		return err
	})
	p.packAges.mutex.Lock()
	defer p.packAges.mutex.Unlock()
	p.packAges.partitions = current
	return isFound, err
}

// updatePackAges returns the summary of packs, which have one partition. It extends ages, unless that is nil or has another pack.
func (p *Publisher) updatePackAges(ctx context.Context, ages *partitionPackAges, packs []catalog.Level0Info) (*partitionPackAges, error) {
	var storedIDs model.IDSet
	uploadTimes := map[model.ID]time.Time{}
	for _, info := range packs {
		storedIDs.Add(info.ID)
		uploadTimes[info.ID] = info.Modified
	}
	if ages == nil || len(ages.ids.Subtract(storedIDs)) > 0 {
		ages = &partitionPackAges{maxAges: map[string]time.Duration{}}
	}
	var failures parallel.ErrorSummary
	for chunk := range slices.Chunk(slices.DeleteFunc(packs, func(info catalog.Level0Info) bool { return ages.ids.Contains(info.ID) }), merge.MaxParallelReads) {
		objects, err := p.readLevel0Objects(ctx, chunk)
		failures.Add(err)
		for _, object := range objects {
			ages.ids.Add(object.ID)
			for _, section := range object.Sections {
				ages.maxAges[section.Tenant] = max(ages.maxAges[section.Tenant], uploadTimes[object.ID].Sub(time.Unix(0, section.TimeRange.Min)))
			}
		}
	}
	return ages, failures.Err()
}
