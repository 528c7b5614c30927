package replica

import (
	"math"
	"slices"
	"time"

	"ringlog/internal/model"
)

// A commit takes three PUTs, however little a tenant has sent. A publication of flushes therefore commits only the larger
// tenants. It merges the others to packs, which are level-0 objects with notices of their own, and ends with a descriptor,
// whose notice covers those of the flushes and their records.
//
// Each series of packs holds a range of tenants, and is published once in a pack lifetime. The series take turns, which
// spreads the commits evenly. When all its packs are published, the descriptor enters the ledger together with the objects that
// it replaces. Those are thus never deleted while a replica without the descriptor could need them (I7).
//
// A replica drops the replaced notices when it stores the descriptor, so it must store the packs first (I5). The packs omit
// the committed tenants, so storing the descriptor also raises the publish mark and the watermark (T13).

// PackLifetimeFactor is the time between the publications of a series of packs, in units of Policy.PublishAge.
const PackLifetimeFactor = 24

// PackRequest is the input of Environment.Pack.
type PackRequest struct {
	Objects []model.Level0Object
	// Series holds the series among which the tenants are divided.
	Series []model.Series
	// IsLeaving holds the tenants that must be committed, because their shards no longer include the partition.
	IsLeaving map[string]bool
	// AllocateID may be called on any one goroutine until the request is done.
	AllocateID func(model.Series) model.ID
}

// hasPackTurnPassed reports whether the series of notice has had its turn since the notice was stored. The turns follow the clock,
// so a restart delays none but those that it misses.
func (r *Replica) hasPackTurnPassed(notice *storedNotice, now time.Time) bool {
	const partitionPhaseCount = 16
	lifetime := PackLifetimeFactor * r.config.Policy.PublishAge.Seconds()
	phase := (float64(notice.Object.ID.GetSeries()) + float64(notice.Object.Partition*7%partitionPhaseCount)/partitionPhaseCount) / model.PackSeriesCount
	countTurns := func(until time.Time) float64 { return math.Floor(float64(until.UnixMilli())/1000/lifetime + phase) }
	return countTurns(now) > countTurns(notice.storeTime)
}

// newPackRequest returns the request for objects of one series. Packs are packed again only when a ring change drains them,
// so that only the tenants which leave the partition are committed.
func (r *Replica) newPackRequest(objects []model.Level0Object) PackRequest {
	request := PackRequest{Objects: objects, IsLeaving: map[string]bool{}, AllocateID: func(series model.Series) model.ID {
		r.packCounts[series]++
		return series.NewID(r.config.Writer, r.packCounts[series])
	}}
	if series := objects[0].ID.GetSeries(); series.IsPack() {
		request.Series = []model.Series{series}
		for _, object := range objects {
			for _, section := range object.Sections {
				request.IsLeaving[section.Tenant] = !r.writePlacement.hasTenant(section.Tenant)
			}
		}
		return request
	}
	for series := model.FirstPackSeries; series.IsPack(); series++ {
		request.Series = append(request.Series, series)
	}
	return request
}

// finishPack stores the notices of outputs, and handles the objects of batch that those do not replace as finishPublish does.
func (r *Replica) finishPack(started *attempt, batch []*Notice, outputs []model.Level0Object, err error) {
	if len(outputs) == 0 {
		r.finishPublish(&r.publisher, started, batch, err)
		return
	}
	notices := newNotices(outputs)
	descriptor := notices[len(notices)-1]
	placement := uint64(math.MaxUint64)
	var others []*Notice
	for _, notice := range batch {
		if descriptor.Object.Descriptor.Replaced.Contains(notice.Object.ID) {
			descriptor.Covers = descriptor.Covers.Union(notice.Covers)
			placement = min(placement, notice.Placement)
		} else {
			others = append(others, notice)
		}
	}
	for _, notice := range notices {
		notice.Placement = placement
	}
	r.recordPublication(others, err)
	r.storeNotices(notices, func(areStored bool) {
		r.publisher.finish(started, r.environment.Now(), areStored)
		r.isSummaryDue = true
		r.advance()
	})
}

// newNotices returns notices that cover no records, and count for the oldest placement.
func newNotices(objects []model.Level0Object) []*Notice {
	notices := make([]*Notice, len(objects))
	for index, object := range objects {
		notices[index] = &Notice{Object: object}
		if object.Descriptor != nil {
			notices[index].Covers = object.Descriptor.Replaced
		}
	}
	return notices
}

// storeNotices stores notices, the descriptors only after all others (I5). done receives whether all are stored.
func (r *Replica) storeNotices(notices []*Notice, done func(areStored bool)) {
	storeSubset := func(areDescriptors bool, done func(bool)) {
		subset := slices.DeleteFunc(slices.Clone(notices), func(notice *Notice) bool { return (notice.Object.Descriptor != nil) != areDescriptors })
		finish := joinCallbacks(len(subset)+1, func(successCount int) { done(successCount > len(subset)) })
		for _, notice := range subset {
			r.storeNotice(notice, finish)
		}
		finish(true) // This ends an empty subset.
	}
	storeSubset(false, func(areStored bool) {
		if areStored {
			storeSubset(true, done)
		} else {
			done(false)
		}
	})
}

// postponeDescriptors returns the notices to fetch now, of those that a peer holds and this replica lacks: no descriptor while
// a pack is missing (I5).
func postponeDescriptors(missing model.IDSet) model.IDSet {
	getSeries := func(ids model.IDRange) model.Series { return model.ID{Sequence: ids.From}.GetSeries() }
	if !slices.ContainsFunc(missing, func(ids model.IDRange) bool { return getSeries(ids).IsPack() }) {
		return missing
	}
	return slices.DeleteFunc(slices.Clone(missing), func(ids model.IDRange) bool { return getSeries(ids) == model.DescriptorSeries })
}

// hasUnpublishedPacks reports whether the replica holds a pack of descriptor, or a replacement of one.
func (r *Replica) hasUnpublishedPacks(descriptor *model.PackDescriptor) bool {
	for id := range descriptor.Packs.All() {
		if r.noticeIDs.Contains(id) || r.coveredIDs.Contains(id) {
			return true
		}
	}
	return false
}
