package replica

import (
	"slices"
	"time"

	"ringlog/internal/model"
)

// failingQueue is the index of the queue of objects that have failed several times. The other indexes are series.
const failingQueue = model.DescriptorSeries + 1

// publishQueue summarizes the notices that would be published together.
type publishQueue struct {
	count                          int
	size                           int64
	isOld, isDraining, isRequested bool
}

// getQueueIndex returns false for a notice that must wait, or that advanceLargePublish handles. The objects that keep
// failing have their own queue, so that their retries neither fill a batch nor make one due.
func (r *Replica) getQueueIndex(notice *storedNotice, now time.Time) (model.Series, bool) {
	object := &notice.Object
	if object.ID.IsLargeTenantObject() || r.state.isPublished(object.ID) || now.Before(notice.retryTime) ||
		object.Descriptor != nil && r.hasUnpublishedPacks(object.Descriptor) {
		return 0, false
	}
	if notice.backoff > maxJobBackoff {
		return failingQueue, true
	}
	return object.ID.GetSeries(), true
}

// isFull reports whether queue has factor times the objects or the bytes at which flushes are published.
func (r *Replica) isFull(queue publishQueue, factor int) bool {
	return queue.size/int64(factor) >= r.config.Policy.PublishBytes || queue.count/factor >= maxPublishObjects
}

func (r *Replica) summarizeQueues(now time.Time, requested model.IDSet) (queues [failingQueue + 1]publishQueue) {
	for index := range r.notices {
		notice := &r.notices[index]
		queueIndex, isQueued := r.getQueueIndex(notice, now)
		if !isQueued {
			continue
		}
		queue := &queues[queueIndex]
		switch {
		case queue.count > 0: // The first notice is the oldest.
		case queueIndex == model.FlushSeries:
			queue.isOld = now.Sub(notice.storeTime) >= r.config.Policy.PublishAge
		default:
			queue.isOld = !queueIndex.IsPack() || r.hasPackTurnPassed(notice, now)
		}
		queue.count++
		queue.size += notice.size
		queue.isDraining = queue.isDraining || notice.countedPlacement < r.fence && len(r.flusher.running) == 0
		queue.isRequested = queue.isRequested || requested.Contains(notice.Object.ID)
	}
	return queues
}

// selectPublishBatch returns the oldest notices of a queue that is due, or nil. mayPack is false if the batch must reach the manifests.
func (r *Replica) selectPublishBatch(now time.Time, requested model.IDSet) (batch []*Notice, mayPack bool) {
	queues := r.summarizeQueues(now, requested)
	// Flushes go first, so that their packs join those that are due. A full series of packs must not grow, though.
	selected := 1 + slices.IndexFunc(queues[1:], func(queue publishQueue) bool { return r.isFull(queue, backlogFactor) })
	if selected == 0 && !r.isFull(queues[model.FlushSeries], 1) {
		selected = slices.IndexFunc(queues[:], func(queue publishQueue) bool { return queue.isOld || queue.isDraining || queue.isRequested })
	}
	if selected < 0 {
		return nil, false
	}
	series := model.Series(selected)
	var collected publishQueue
	for index := range r.notices {
		notice := &r.notices[index]
		if queueIndex, isQueued := r.getQueueIndex(notice, now); isQueued && queueIndex == series && !r.isFull(collected, backlogFactor) {
			batch = append(batch, notice.Notice)
			collected.count++
			collected.size += notice.size
		}
	}
	queue := queues[series]
	isOnlyDraining := series.IsPack() && !queue.isOld && !r.isFull(queue, backlogFactor)
	return batch, (series == model.FlushSeries || isOnlyDraining) && !queue.isRequested && r.writePlacement.number >= r.fence
}
