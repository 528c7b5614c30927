package replica

import (
	"errors"
	"slices"
	"time"

	"ringlog/internal/model"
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

// RequestPublish calls done once the object of every notice that the replica holds now is published, or
// replaced by packs that were already being written. cancel is as for RequestFlush.
func (r *Replica) RequestPublish(done func()) (cancel func()) {
	for index := range r.notices {
		r.notices[index].retryTime = time.Time{}
	}
	cancel = r.publisher.addRequest(slices.Clone(r.noticeIDs), done)
	r.isSummaryDue = true
	r.advance()
	return cancel
}

// advancePublish publishes the notices of small tenants when they are many, old, fenced or requested. Every replica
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
	batch, mayPack := r.selectPublishBatch(now, requested)
	if mayPack {
		started, objects := r.startAttempt(&r.publisher, now, batch)
		r.environment.Pack(r.newPackRequest(objects), func(outputs []model.Level0Object, err error) { r.finishPack(started, batch, outputs, err) })
	} else if batch != nil {
		r.startPublish(&r.publisher, now, batch)
	}
}

func (r *Replica) startAttempt(publisher *job, now time.Time, batch []*Notice) (*attempt, []model.Level0Object) {
	var noticeIDs model.IDSet
	objects := make([]model.Level0Object, len(batch))
	for i, notice := range batch {
		objects[i] = notice.Object
		noticeIDs.Add(notice.Object.ID)
	}
	r.isSummaryDue = true
	return publisher.start(noticeIDs, now.Add(publishTimeout)), objects
}

func (r *Replica) startPublish(publisher *job, now time.Time, batch []*Notice) {
	started, objects := r.startAttempt(publisher, now, batch)
	r.environment.Publish(objects, func(err error) { r.finishPublish(publisher, started, batch, err) })
}

// finishPublish counts the attempt as failed if it has published no object.
func (r *Replica) finishPublish(publisher *job, started *attempt, batch []*Notice, err error) {
	publishedCount := r.recordPublication(batch, err)
	publisher.finish(started, r.environment.Now(), publishedCount > 0)
	r.isSummaryDue = r.isSummaryDue || err != nil
	r.advance()
}

// recordPublication marks those objects of batch as published that err allows, and defers the others.
func (r *Replica) recordPublication(batch []*Notice, err error) (publishedCount int) {
	now := r.environment.Now()
	partial, isPartial := errors.AsType[*PartialPublishError](err)
	var publishedIDs, failedIDs model.IDSet
	var publishedObjects []model.Level0Object
	for _, notice := range batch {
		if err == nil || isPartial && partial.PublishedIDs[notice.Object.Partition].Contains(notice.Object.ID) {
			publishedIDs = publishedIDs.Union(notice.Covers).Union(model.NewIDSet(notice.Object.ID))
			publishedObjects = append(publishedObjects, notice.Object)
		} else if isPartial {
			failedIDs.Add(notice.Object.ID)
		}
	}
	r.deferNotices(failedIDs, now)
	if len(publishedObjects) > 0 {
		r.markPublished(publishedIDs, r.state.Watermark.includeObjects(publishedObjects, now))
	}
	return len(publishedObjects)
}

// deferNotices delays the next publication of the objects in ids, with an exponential backoff.
func (r *Replica) deferNotices(ids model.IDSet, now time.Time) {
	for index := range r.notices {
		if notice := &r.notices[index]; ids.Contains(notice.Object.ID) {
			notice.backoff = min(max(2*notice.backoff, minJobBackoff), maxNoticeBackoff)
			notice.retryTime = now.Add(notice.backoff)
		}
	}
}
