package merge

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/logql"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/sched"
	"ringlog/internal/status"
)

// This file keeps catalog.IngestionCounter from counting an entry twice once a copy can no longer be compared with its original.
// A commit that removes entries subtracts the duplicates among them. A later publication omits the entries that such a commit may
// have removed. Both measure against the root that they replace, so no concurrent commit falls between them. A transient error
// fails the commit, which is repeated later. After any other, the credit is its upper bound.

const (
	// maxCreditMeasurements bounds how often one commit decodes objects, so that frequent other commits cannot starve it.
	maxCreditMeasurements = 3
	// maxParallelCreditScans bounds the objects that a publication reads at once. An import adds one for each of its days.
	maxParallelCreditScans = 16
	// maxRejectedPublications bounds how often in a row a rejected read fails a publication of one tenant. The rejection may be permanent.
	maxRejectedPublications = 3
	// maxSliceNeighborBytes bounds the lines of the objects that a commit of slices probes.
	maxSliceNeighborBytes = 64 << 20
)

var errManyNeighbors = errors.New("a comparison with the overlapping objects would delay the tenant's slices")

var errContendedManifest = errors.New("other commits keep changing the overlapping objects")

// isTransientError reports whether a later commit may succeed in the measurement that has failed with err.
func isTransientError(ctx context.Context, err error) bool {
	code := status.GetCode(err)
	return ctx.Err() != nil || (code == status.Unavailable || code == status.Timeout) && !catalog.IsDamage(err)
}

func logUnknownCredit(logger *slog.Logger, objects []catalog.Object, creditBytes int64, cause error) {
	logger.Warn("the usage omits lines that may be duplicates", "tenant", objects[0].Section.Tenant, "bytes", creditBytes, "error", cause)
}

func (m *Merger) newDistinctCounter(memoryClass memory.Class, slotClass sched.Class) DistinctCounter {
	return DistinctCounter{Store: m.store, Scheduler: m.config.Scheduler, Memory: m.config.Memory, MemoryClass: memoryClass, SlotClass: slotClass}
}

// NewRemovalCredit returns the catalog.Change.MeasureCredit of one commit that expires or purges entries.
func (m *Merger) NewRemovalCredit() catalog.CreditFunc {
	counter := m.newDistinctCounter(memory.Compaction, sched.Compaction)
	var measuredKeys []string
	var credit catalog.Credit
	var measurementCount int
	return func(ctx context.Context, current *catalog.Manifest, change catalog.Change) (catalog.Credit, error) {
		neighbors, err := listNeighbors(ctx, current, change.Remove)
		if err != nil {
			return catalog.Credit{}, err
		}
		// Only the entries of change.Remove lose copies, and neighbors has all other copies of those.
		before := selectPossibleCopies(slices.Concat(neighbors, change.Remove))
		if len(before.unchecked) == 0 {
			return catalog.Credit{}, nil
		}
		keys := listObjectKeys(neighbors)
		if measurementCount > 0 && slices.Equal(keys, measuredKeys) {
			return credit, nil
		}
		measuredKeys, err = keys, errContendedManifest
		var beforeBytes, afterBytes int64
		if measurementCount++; measurementCount <= maxCreditMeasurements {
			beforeBytes, err = counter.countDuplicateBytes(ctx, before)
		}
		if err == nil {
			afterBytes, err = counter.countDuplicateBytes(ctx, selectPossibleCopies(slices.Concat(neighbors, change.Add)))
		}
		// Only a transient error may delay the removal. If an object is missing because the root has changed, the next attempt measures again.
		if credit = (catalog.Credit{RawBytes: beforeBytes - afterBytes}); err != nil && !isTransientError(ctx, err) {
			credit = before.getMaxCredit(change)
			logUnknownCredit(m.config.Logger, change.Remove, credit.RawBytes, err)
			return credit, nil
		}
		return credit, err
	}
}

// ComputeMaxRemovalCredit is the catalog.Change.MeasureCredit of a commit that removes unreadable objects.
func ComputeMaxRemovalCredit(ctx context.Context, current *catalog.Manifest, change catalog.Change) (catalog.Credit, error) {
	neighbors, err := listNeighbors(ctx, current, change.Remove)
	record, cleared := current.GetRemovalRecord(), change.ListPublishedObjects()
	credit := selectPossibleCopies(slices.Concat(neighbors, cleared, change.Remove)).getMaxCredit(change)
	// The objects that are no longer spare may also have entries whose holders were removed earlier.
	for _, object := range cleared {
		if timeRange := object.Section.TimeRange; timeRange.Overlaps(record.PurgedRange) || record.Deletions.Overlaps(timeRange) {
			credit.RawBytes += object.Section.RawBytes
		}
	}
	return credit, err
}

func listObjectKeys(objects []catalog.Object) (keys []string) {
	for index := range objects {
		keys = append(keys, objects[index].Key())
	}
	return keys
}

// listNeighbors returns the other objects of manifest that may share an entry with objects, except the spare ones.
func listNeighbors(ctx context.Context, manifest *catalog.Manifest, objects []catalog.Object) ([]catalog.Object, error) {
	isOwn := map[catalog.ObjectID]bool{}
	for index := range objects {
		isOwn[objects[index].ID] = true
	}
	listed, err := manifest.ListObjects(ctx, catalog.GetTimeRange(objects))
	return slices.DeleteFunc(listed, func(other catalog.Object) bool {
		return other.IsSpare || isOwn[other.ID] || !overlapsAnother(&other, objects)
	}), err
}

// overlapsAnother reports whether the descriptions allow object to share an entry with another one of others.
func overlapsAnother(object *catalog.Object, others []catalog.Object) bool {
	for index := range others {
		if other := &others[index]; object.Overlaps(other) && other.ID != object.ID {
			return true
		}
	}
	return false
}

// possibleCopies holds objects that may share entries. Each duplicate is in an unchecked one (I13).
type possibleCopies struct{ checked, unchecked []catalog.Object }

func selectPossibleCopies(objects []catalog.Object) (selected possibleCopies) {
	objects = catalog.OmitSpareObjects(objects)
	for index := range objects {
		if object := &objects[index]; object.IsChecked {
			selected.checked = append(selected.checked, *object)
		} else if overlapsAnother(object, objects) {
			selected.unchecked = append(selected.unchecked, *object)
		}
	}
	return selected
}

// getMaxCredit bounds the duplicates that change removes from p.
func (p possibleCopies) getMaxCredit(change catalog.Change) catalog.Credit {
	removedBytes := catalog.SumRawBytes(change.Remove) - catalog.SumRawBytes(change.Add)
	return catalog.Credit{RawBytes: min(removedBytes, catalog.SumRawBytes(p.unchecked)), IsUpperBound: true}
}

// countDuplicateBytes returns the size of the entries of objects beyond one copy of each.
func (c DistinctCounter) countDuplicateBytes(ctx context.Context, objects possibleCopies) (int64, error) {
	distinctBytes, err := c.countObjectBytes(ctx, objects.unchecked, objects.checked)
	return catalog.SumRawBytes(objects.unchecked) - distinctBytes, err
}

// countObjectBytes is CountBytes with one merge for each day, since an object lies within one.
func (c DistinctCounter) countObjectBytes(ctx context.Context, objects, counted []catalog.Object) (rawBytes int64, _ error) {
	byDay := map[int64][]catalog.Object{}
	for _, object := range objects {
		day := GetDay(object.Section.TimeRange.Max)
		byDay[day] = append(byDay[day], object)
	}
	for _, day := range slices.Sorted(maps.Keys(byDay)) {
		dayBytes, err := c.CountBytes(ctx, NewInputs(GroupSortedRuns(byDay[day])), NewInput(counted))
		if rawBytes += dayBytes; err != nil {
			return 0, err
		}
	}
	return rawBytes, nil
}

// NewPublicationCredit returns the catalog.Change.MeasureCredit of one commit that only adds objects.
func (m *Merger) NewPublicationCredit() catalog.CreditFunc {
	return (&publicationCredit{Merger: m}).measureCredit
}

// publicationCredit is the state of the attempts of one commit.
type publicationCredit struct {
	*Merger
	// selected holds the added objects with an entry that the deletions with deletionsDigest select. selectedBytes is the size of those
	// entries, or an upper bound if scanError is set.
	deletionsDigest  uint64
	scannedCount     int
	selected         []catalog.Object
	selectedBytes    int64
	scanError        error
	measurementCount int
	filterTime       atomic.Int64
}

// measureCredit always returns an upper bound, since an entry that a deletion selects may also be new.
func (p *publicationCredit) measureCredit(ctx context.Context, current *catalog.Manifest, change catalog.Change) (catalog.Credit, error) {
	added := change.ListPublishedObjects()
	if len(added) == 0 {
		return catalog.Credit{}, nil
	}
	tenant := added[0].Section.Tenant
	deletions, err := p.listAppliedDeletions(ctx, current, added)
	if err != nil {
		return catalog.Credit{}, err
	}
	var creditBytes int64
	added = slices.DeleteFunc(added, func(object catalog.Object) bool { return !deletions.Overlaps(object.Section.TimeRange) })
	if len(added) > 0 {
		creditBytes, err = p.countRemovedBytes(ctx, current, added, deletions, change.IsValidated)
	}
	if err != nil {
		if p.shouldFailCommit(ctx, tenant, err) {
			return catalog.Credit{}, err
		}
		logUnknownCredit(p.config.Logger, added, p.selectedBytes, err)
		creditBytes = p.selectedBytes
	}
	p.rejectionCounts.Delete(tenant)
	return catalog.Credit{RawBytes: current.LimitCredit(ctx, creditBytes), IsUpperBound: true}, nil
}

// shouldFailCommit reports whether to repeat the publication of tenant after err, instead of omitting lines. It counts a rejection.
func (p *publicationCredit) shouldFailCommit(ctx context.Context, tenant string, err error) bool {
	if !errors.Is(err, bucket.ErrRejected) {
		return isTransientError(ctx, err)
	}
	count, _ := p.rejectionCounts.LoadOrStore(tenant, new(atomic.Int64))
	return count.(*atomic.Int64).Add(1) <= maxRejectedPublications
}

// listAppliedDeletions returns deletions that select each entry which current may have lost in the time ranges of added.
func (p *publicationCredit) listAppliedDeletions(ctx context.Context, current *catalog.Manifest, added []catalog.Object) (model.Deletions, error) {
	record, tenant := current.GetRemovalRecord(), added[0].Section.Tenant
	// A record with UnknownExpiryRange has a wider PurgedRange.
	overlapsPurge := func(object catalog.Object) bool { return object.Section.TimeRange.Overlaps(record.PurgedRange) }
	if p.config.ReadIrrevocableDeletions == nil || !slices.ContainsFunc(added, overlapsPurge) {
		return record.Deletions, nil
	}
	irrevocable, err := p.config.ReadIrrevocableDeletions(ctx, tenant)
	if err != nil && p.shouldFailCommit(ctx, tenant, err) {
		return nil, err
	}
	// Without a stored record, PurgedRange has all current entries of each tenant that was ever compacted.
	if err != nil && current.HasRemovalRecord() {
		p.config.Logger.Warn("the usage omits the lines that may have been deleted before", "tenant", tenant, "error", err)
		irrevocable = model.Deletions{{Query: model.AllStreamsQuery, TimeRange: model.AllTime}}
	}
	deletions := slices.Clone(record.Deletions)
	for _, deletion := range irrevocable {
		// Within UnknownExpiryRange, any arrival may be the resend of an expired entry. The deletion of an ID's previous owner is no
		// expiry, and only its range exceeds its ArrivalEnd.
		if resent := deletion; deletion.ArrivalEnd != 0 && deletion.TimeRange.Max <= time.UnixMicro(deletion.ArrivalEnd).UnixNano() {
			resent.ArrivalEnd, resent.TimeRange = 0, deletion.TimeRange.Intersect(record.UnknownExpiryRange)
			deletions = append(deletions, resent)
		}
		if deletion.IsRetention {
			deletion.TimeRange = deletion.TimeRange.Intersect(record.UnknownExpiryRange)
		}
		if deletion.TimeRange = deletion.TimeRange.Intersect(record.PurgedRange); deletion.Created <= record.PurgeTime {
			deletions = append(deletions, deletion)
		}
	}
	return deletions, nil
}

// countRemovedBytes returns the size of the entries of added that deletions selects and current lacks. The others are duplicates,
// whose removal lowers the counter. It sets p.selectedBytes also after an error.
//
// With isValidated, added is slices, for whose commit all others of the tenant wait. Their checked objects need no comparison with
// other checked ones (I13), and more than maxSliceNeighborBytes of further neighbors give errManyNeighbors.
func (p *publicationCredit) countRemovedBytes(ctx context.Context, current *catalog.Manifest, added []catalog.Object, deletions model.Deletions,
	isValidated bool,
) (int64, error) {
	counter := p.newDistinctCounter(memory.Publish, sched.Publish)
	filtered := counter
	filtered.filterTime = &p.filterTime
	var err error
	if filtered.exclusions, err = logql.CompileDeletions(deletions); err != nil {
		p.selectedBytes = catalog.SumRawBytes(added)
		return 0, err
	}
	// A later attempt has more objects if the commit has cleared IsSpare.
	if digest := deletions.ComputeDigest(catalog.GetTimeRange(added)); digest != p.deletionsDigest || len(added) != p.scannedCount {
		p.deletionsDigest, p.scannedCount = digest, len(added)
		p.scanObjects(ctx, filtered, added)
	}
	if p.scanError != nil || len(p.selected) == 0 {
		return 0, p.scanError
	}
	neighbors, err := listNeighbors(ctx, current, p.selected)
	if isValidated && catalog.AreChecked(p.selected) {
		neighbors = slices.DeleteFunc(neighbors, func(other catalog.Object) bool { return other.IsChecked })
	}
	if err != nil || len(neighbors) == 0 {
		return p.selectedBytes, err
	}
	if isValidated && catalog.SumRawBytes(neighbors) > maxSliceNeighborBytes {
		return 0, errManyNeighbors
	}
	if p.measurementCount++; p.measurementCount > maxCreditMeasurements {
		return 0, errContendedManifest
	}
	newBytes, err := counter.countObjectBytes(ctx, p.selected, neighbors)
	if err != nil {
		return 0, err
	}
	keptBytes, err := filtered.countObjectBytes(ctx, p.selected, neighbors)
	return newBytes - keptBytes, err
}

// scanObjects sets p.selected, p.selectedBytes and p.scanError.
func (p *publicationCredit) scanObjects(ctx context.Context, filtered DistinctCounter, added []catalog.Object) {
	keptBytes, scanErrors := make([]int64, len(added)), make([]error, len(added))
	transientError := p.environment.RunUntilError(ctx, len(added), maxParallelCreditScans, func(ctx context.Context, index int) error {
		if p.filterTime.Load() > int64(maxFilterTime) {
			scanErrors[index] = errSlowFilters
			return nil
		}
		keptBytes[index], scanErrors[index] = filtered.countObjectBytes(ctx, added[index:index+1], nil)
		if isTransientError(ctx, scanErrors[index]) {
			return scanErrors[index]
		}
		return nil
	})
	p.selected, p.selectedBytes, p.scanError = nil, 0, cmp.Or(transientError, cmp.Or(scanErrors...))
	for index, object := range added {
		if keptBytes[index] < object.Section.RawBytes {
			p.selected, p.selectedBytes = append(p.selected, object), p.selectedBytes+object.Section.RawBytes-keptBytes[index]
		}
	}
}
