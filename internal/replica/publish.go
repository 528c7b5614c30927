package replica

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/wait"
)

const (
	// publishTimeout is how long peers leave notices to a publication that has not finished.
	publishTimeout = 10 * time.Minute
	// maxPublishObjects bounds the notices that a replica collects before it publishes them.
	maxPublishObjects = 128
	// backlogFactor is how much larger a publication may be once publishing has fallen behind. Most of its bucket
	// requests are per tenant, so a larger one catches up.
	backlogFactor = 4
	// maxNoticeBackoff bounds the delay before an object that failed in a publication is tried again.
	maxNoticeBackoff = 2 * time.Minute
)

// PartialPublishError is the result of a publication in which some objects failed, such as damaged ones.
type PartialPublishError struct {
	// PublishedIDs holds the other objects, which their ledgers list.
	PublishedIDs map[model.PartitionID]model.IDSet
	Cause        error
}

func (e *PartialPublishError) Error() string { return e.Cause.Error() }
func (e *PartialPublishError) Unwrap() error { return e.Cause }

// RequestPublish calls done once the object of every notice that the replica holds now is published.
// cancel is as for RequestFlush.
func (r *Replica) RequestPublish(done func()) (cancel func()) {
	for index := range r.notices {
		r.notices[index].retryTime = time.Time{}
	}
	cancel = r.publisher.addRequest(slices.Clone(r.noticeIDs), done)
	r.isSummaryDue = true
	r.advance()
	return cancel
}

// advancePublish publishes the notices when they are many, old, fenced or requested. Every replica
// copies every notice, so publishing is the responsibility of the first-ranked replica that can reach the bucket.
func (r *Replica) advancePublish(now time.Time) {
	r.publisher.completeRequests(r.noticeIDs)
	if len(r.notices) == 0 || !r.publisher.canStart(now, 1) || !r.hasPeerInformation(now) {
		return
	}
	requested := r.publisher.summarize(now).Requested
	for _, p := range r.peers {
		if !p.isConnected(now) {
			continue
		}
		publish := p.summary.Publish
		isResponsible := p.rank < r.config.Rank && len(p.summary.Notices) > 0
		if !publish.IsFailing && (isResponsible || len(publish.Running) > 0) {
			return
		}
		requested = requested.Union(publish.Requested)
	}
	if redundant := r.selectRedundantNotices(now); len(redundant) > 0 {
		r.startPublish(now, redundant)
		return
	}
	batch := r.selectPublishBatch(now, requested)
	if packs := r.advancePackPublication(now, requested, len(batch) > 0); len(packs) > 0 {
		r.startPublish(now, append(packs, batch...))
		return
	}
	if len(r.packPublication.ids) == 0 {
		batch = append(r.selectDrainingPacks(now), batch...)
	}
	switch {
	case len(batch) == 0 || len(r.publisher.attempts) > 0:
	case r.canPack(now, batch, requested):
		r.startPack(now, batch)
	default:
		r.startPublish(now, batch)
	}
}

// isRedundant reports whether the records of notice are published by other objects, as after an upload that was paused. The replica would
// drop those records unflushed, so the manifests need no entry of the object, which could be a copy of an expired one.
func (r *Replica) isRedundant(notice *Notice) bool {
	// The first record is checked by itself, because that does not allocate.
	return len(notice.Covers) > 0 && !notice.Object.ID.IsPack() &&
		r.savedState.isPublished(model.ID{Writer: notice.Covers[0].Writer, Sequence: notice.Covers[0].From}) &&
		len(r.savedState.selectUnpublished(notice.Covers)) == 0
}

// selectRedundantNotices returns those for which isRedundant holds. They are due at once, before a pack or a forced publication takes their entries.
func (r *Replica) selectRedundantNotices(now time.Time) (redundant []*Notice) {
	for _, notice := range r.notices {
		if id := notice.Object.ID; r.isRedundant(notice.Notice) && !r.state.isPublished(id) && !now.Before(notice.retryTime) {
			redundant = append(redundant, notice.Notice)
		}
	}
	return redundant
}

// selectPublishBatch returns the oldest unpublished notices if they are due, and otherwise nil. It omits those that
// wait for a retry, so that no number of damaged objects can fill the batch.
func (r *Replica) selectPublishBatch(now time.Time, requested model.IDSet) []*Notice {
	policy := &r.config.Policy
	var batch []*Notice
	var batchBytes int64
	sectionCount, maxSectionCount := 0, cmp.Or(policy.PublishSections, math.MaxInt)
	isDue := false
	for _, notice := range r.notices {
		if id := notice.Object.ID; id.IsPack() || r.state.isPublished(id) || now.Before(notice.retryTime) {
			continue
		}
		batch = append(batch, notice.Notice)
		for _, section := range notice.Object.Sections {
			batchBytes += section.Length
		}
		sectionCount += len(notice.Object.Sections)
		isFull := batchBytes >= policy.PublishBytes || len(batch) >= maxPublishObjects || sectionCount >= maxSectionCount
		isOld := now.Sub(notice.storeTime) >= policy.PublishAge
		isDraining := notice.countedPlacement < r.fence && len(r.flusher.running) == 0
		isDue = isDue || isFull || isOld || isDraining || requested.Contains(notice.Object.ID)
		if batchBytes/backlogFactor >= policy.PublishBytes || len(batch)/backlogFactor >= maxPublishObjects || sectionCount/backlogFactor >= maxSectionCount {
			break
		}
	}
	if !isDue {
		return nil
	}
	return batch
}

// ListNoticeObjects returns the object of each of notices.
func ListNoticeObjects(notices []*Notice) []model.Level0Object {
	objects := make([]model.Level0Object, len(notices))
	for index, notice := range notices {
		objects[index] = notice.Object
	}
	return objects
}

func collectNoticeIDs(notices []*Notice) (ids model.IDSet) {
	for _, notice := range notices {
		ids.Add(notice.Object.ID)
	}
	return ids
}

func (r *Replica) startPublishAttempt(now time.Time, batch []*Notice) *attempt {
	r.isSummaryDue = true
	return r.publisher.start(collectNoticeIDs(batch), now.Add(publishTimeout))
}

func (r *Replica) startPublish(now time.Time, batch []*Notice) {
	started := r.startPublishAttempt(now, batch)
	objects := ListNoticeObjects(batch)
	for index, notice := range batch {
		if r.isRedundant(notice) {
			objects[index].Sections = nil
		}
	}
	r.environment.Publish(objects, func(err error) { r.finishPublish(started, batch, err) })
}

// finishPublish drops the notices of the published objects of batch. The attempt counts as failed if there are none.
func (r *Replica) finishPublish(started *attempt, batch []*Notice, err error) {
	now := r.environment.Now()
	partial, isPartial := errors.AsType[*PartialPublishError](err)
	var publishedIDs model.IDSet
	var publishedObjects []model.Level0Object
	for _, notice := range batch {
		if err == nil || isPartial && partial.PublishedIDs[notice.Object.Partition].Contains(notice.Object.ID) {
			publishedIDs = publishedIDs.Union(notice.Covers).Union(model.NewIDSet(notice.Object.ID))
			publishedObjects = append(publishedObjects, notice.Object)
		}
	}
	if isPartial {
		r.deferNotices(started.ids.Subtract(publishedIDs), now)
	}
	r.publisher.finish(started, now, len(publishedObjects) > 0)
	if len(publishedObjects) > 0 {
		r.markPublished(publishedIDs, r.state.Watermark.includeObjects(publishedObjects, r.correctTime(now)))
	}
	r.isSummaryDue = r.isSummaryDue || err != nil
	r.advance()
}

// deferNotices delays the next publication of the objects in ids, with an exponential backoff.
func (r *Replica) deferNotices(ids model.IDSet, now time.Time) {
	for index := range r.notices {
		if notice := &r.notices[index]; ids.Contains(notice.Object.ID) {
			notice.backoff = wait.DoubleDelay(notice.backoff, minJobBackoff, maxNoticeBackoff)
			notice.retryTime = now.Add(notice.backoff)
		}
	}
}
