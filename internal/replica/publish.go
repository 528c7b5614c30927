package replica

import (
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
)

// RequestPublish calls done once the object of every notice that the replica holds now is published.
// cancel is as for RequestFlush.
func (r *Replica) RequestPublish(done func()) (cancel func()) {
	cancel = r.publisher.addRequest(slices.Clone(r.noticeIDs), done)
	r.isSummaryDue = true
	r.advance()
	return cancel
}

// advancePublish publishes when the notices are many, old, fenced or requested. Every replica copies every notice,
// so publishing is the responsibility of the first-ranked replica that can reach the bucket.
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
	if batch := r.selectPublishBatch(now, requested); batch != nil {
		r.startPublish(now, batch)
	}
}

// selectPublishBatch returns the oldest unpublished notices if they are due, and otherwise nil.
func (r *Replica) selectPublishBatch(now time.Time, requested model.IDSet) []*Notice {
	policy := &r.config.Policy
	var batch []*Notice
	var batchBytes int64
	isDue := false
	for _, notice := range r.notices {
		if r.state.isPublished(notice.Object.ID) {
			continue
		}
		batch = append(batch, notice.Notice)
		for _, section := range notice.Object.Sections {
			batchBytes += section.Length
		}
		isFull := batchBytes >= policy.PublishBytes || len(batch) >= maxPublishObjects
		isOld := now.Sub(notice.storeTime) >= policy.PublishAge
		isDraining := notice.Placement < r.fence && len(r.flusher.running) == 0
		isDue = isDue || isFull || isOld || isDraining || requested.Contains(notice.Object.ID)
		if batchBytes/backlogFactor >= policy.PublishBytes || len(batch)/backlogFactor >= maxPublishObjects {
			break
		}
	}
	if !isDue {
		return nil
	}
	return batch
}

func (r *Replica) startPublish(now time.Time, batch []*Notice) {
	var noticeIDs, coveredIDs model.IDSet
	objects := make([]model.Level0Object, len(batch))
	for i, notice := range batch {
		objects[i] = notice.Object
		noticeIDs.Add(notice.Object.ID)
		coveredIDs = coveredIDs.Union(notice.Covers)
	}
	started := r.publisher.start(noticeIDs, now.Add(publishTimeout))
	r.isSummaryDue = true
	r.environment.Publish(objects, func(err error) {
		now := r.environment.Now()
		r.publisher.finish(started, now, err == nil)
		if err == nil {
			r.markPublished(noticeIDs.Union(coveredIDs), r.state.Watermark.includeObjects(objects, now))
		} else {
			r.isSummaryDue = true
		}
		r.advance()
	})
}
