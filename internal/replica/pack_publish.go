package replica

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"ringlog/internal/model"
)

// When one pack is due, all are published, so that each tenant needs one commit. They can be dozens of times as large as another
// publication. The replica therefore first commits their tenants in ranges of Policy.PublishBytes, each an attempt of its own, and packs
// new flushes in between. Only the ordinary publication at the end releases the packs; it skips the sections that a manifest lists.

// maxPackCount bounds the packs that a replica collects. Each listing looks at all notices.
const maxPackCount = backlogFactor * maxPublishObjects

// packPublication is the progress of publishing the packs ids. It is not durable.
type packPublication struct {
	ids model.IDSet
	// nextTenant is the first that no range has included.
	nextTenant string
	// hasYielded is set if flushes have preceded the next range already. They take turns, so that neither starves.
	hasYielded bool
}

// advancePackPublication returns the packs to publish now. It returns none if they are not due, or if a range must be committed
// first. It then starts that range, unless it is the turn of due flushes.
func (r *Replica) advancePackPublication(now time.Time, requested model.IDSet, hasDueFlushes bool) []*Notice {
	progress := &r.packPublication
	isUnfinished := func(notice *storedNotice) bool { return progress.ids.Contains(notice.Object.ID) }
	packs := r.selectPacks(now, isUnfinished)
	if len(packs) == 0 {
		packs = r.selectDuePacks(now, requested)
		*progress = packPublication{ids: collectNoticeIDs(packs)}
	}
	if len(packs) == 0 {
		return nil
	}
	objects, endTenant := cutTenantRange(packs, progress.nextTenant, r.config.Policy.PublishBytes)
	if len(objects) == 0 {
		return packs
	}
	if progress.hasYielded = hasDueFlushes && !progress.hasYielded; !progress.hasYielded {
		// The last publication repeats a range that fails.
		progress.nextTenant = endTenant
		started := r.startPublishAttempt(now, packs)
		r.config.Packer.CommitSections(objects, func(err error) {
			r.publisher.finish(started, r.environment.Now(), err == nil)
			r.isSummaryDue = true
			r.advance()
		})
	}
	return nil
}

// selectPacks returns the unpublished packs that isSelected accepts, except those that wait for a retry.
func (r *Replica) selectPacks(now time.Time, isSelected func(*storedNotice) bool) (packs []*Notice) {
	for index := range r.notices {
		notice := &r.notices[index]
		if id := notice.Object.ID; id.IsPack() && isSelected(notice) && !r.state.isPublished(id) && !now.Before(notice.retryTime) {
			packs = append(packs, notice.Notice)
		}
	}
	return packs
}

// selectDuePacks returns all packs if they are many, or if one is old or requested. A damaged pack is retried by itself, since it
// would otherwise keep all later ones due.
func (r *Replica) selectDuePacks(now time.Time, requested model.IDSet) []*Notice {
	policy := &r.config.Policy
	packCount, sectionCount, isDue := 0, 0, false
	firstPackedAt := int64(math.MaxInt64)
	for index := range r.notices {
		if notice := &r.notices[index]; notice.Object.ID.IsPack() && notice.backoff == 0 && !r.state.isPublished(notice.Object.ID) {
			packCount, sectionCount = packCount+1, sectionCount+len(notice.Object.Sections)
			isDue = isDue || now.Sub(notice.storeTime) >= policy.PackAge || requested.Contains(notice.Object.ID)
			firstPackedAt = min(firstPackedAt, cmp.Or(notice.PackedAt, math.MaxInt64))
		}
	}
	if packCount > 0 {
		isDue = isDue || packCount >= maxPackCount || sectionCount >= cmp.Or(policy.PublishSections, math.MaxInt) ||
			firstPackedAt < r.correctTime(now).Add(-policy.PackAge).Unix()
	}
	if draining := r.selectDrainingPacks(now); len(draining) > 0 && !r.canPack(now, draining, requested) {
		isDue = true
	}
	return r.selectPacks(now, func(notice *storedNotice) bool { return isDue || notice.backoff > 0 })
}

// selectDrainingPacks returns the packs that a ring change drains, and that are not being published. They may be packed again.
func (r *Replica) selectDrainingPacks(now time.Time) []*Notice {
	var batchBytes int64
	return r.selectPacks(now, func(notice *storedNotice) bool {
		if notice.countedPlacement >= r.fence || batchBytes >= r.config.Policy.PublishBytes || notice.backoff > 0 ||
			r.packPublication.ids.Contains(notice.Object.ID) {
			return false
		}
		for _, section := range notice.Object.Sections {
			batchBytes += section.Length
		}
		return true
	})
}

// cutTenantRange returns the sections of packs whose tenants are at least firstTenant and below endTenant, which is the first
// after minBytes. It returns nothing if no tenant would remain.
func cutTenantRange(packs []*Notice, firstTenant string, minBytes int64) (objects []model.Level0Object, endTenant string) {
	sizes := map[string]int64{}
	for _, pack := range packs {
		start, _ := findSection(pack.Object.Sections, firstTenant)
		for _, section := range pack.Object.Sections[start:] {
			sizes[section.Tenant] += section.Length
		}
	}
	var rangeBytes int64
	for _, tenant := range slices.Sorted(maps.Keys(sizes)) {
		if rangeBytes >= minBytes {
			endTenant = tenant
			break
		}
		rangeBytes += sizes[tenant]
	}
	for _, object := range ListNoticeObjects(packs) {
		start, _ := findSection(object.Sections, firstTenant)
		if end, _ := findSection(object.Sections, endTenant); start < end {
			object.Sections = object.Sections[start:end]
			objects = append(objects, object)
		}
	}
	return objects, endTenant
}

// findSection is slices.BinarySearch for the section of tenant.
func findSection(sections []model.Section, tenant string) (index int, isFound bool) {
	return slices.BinarySearchFunc(sections, tenant, func(section model.Section, tenant string) int { return strings.Compare(section.Tenant, tenant) })
}
