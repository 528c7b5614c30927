package distributor

import (
	"sync"
	"time"

	"ringlog/internal/push"
)

const (
	// batchInterval is the longest time for which a push is held. Intervals are numbered from the Unix epoch.
	batchInterval = 60 * time.Millisecond
	// A push that decompresses to more than maxSmallPushBytes costs more to encode than its messages and syncs do.
	maxSmallPushBytes = 48 << 10
	// A batch of maxBatchPushes is released at once.
	maxBatchPushes = 64
	// A push that arrives minQuietTime after all batched ones were acknowledged is no reaction to them.
	minQuietTime = batchInterval / 3
	// Batching lasts for batchingLifetime intervals after the last sign that it pays. It is also tried for that long at the
	// start of each trialPeriod, by all nodes together; otherwise they would delay waiting clients in turn.
	batchingLifetime = 2
	trialPeriod      = 50
	// minSequentialPushes consecutive pushes show that a tenant's client waits for each acknowledgement.
	minSequentialPushes = 3
)

func isSmallPush(request *push.Request) bool {
	size, err := push.EstimateMessageSize(request)
	return err == nil && size <= maxSmallPushBytes
}

// batcher holds a node's small pushes until the end of an interval. Most of the CPU time of such a push goes to messages,
// syncs and wake-ups, which a batch shares. All nodes use the same intervals, so a replica gets the records of all of them
// together. Clocks that disagree cost only that gain.
//
// Holding is free only while clients send at their own rate. Clients that wait for each acknowledgement would lose
// throughput, and send nothing more to batch. Their next pushes arrive just after the acknowledgements. So the sign that
// holding pays is a push that joins a batch well after those, or that fills it. Waiting clients are delayed only by the trials,
// and a single client not at all, since a trial needs concurrent pushes. journal/push-batching.md has the alternatives.
type batcher struct {
	mutex sync.Mutex
	// activeCount is the number of pushes between begin and end, and releasedCount that of those from released batches.
	activeCount, releasedCount int
	// releasedEndTime is when the last push from a batch ended.
	releasedEndTime time.Time
	// concurrentInterval is the last interval with concurrent pushes, and usefulInterval the last in which holding paid.
	concurrentInterval, usefulInterval uint64
	// batch is nil while no push is held.
	batch *pushBatch
}

type pushBatch struct {
	pushCount int
	released  chan struct{}
}

// begin registers a push of the tenant with sequence. If the push joins a batch, begin returns true once that is released.
// The caller must call end.
func (b *batcher) begin(now time.Time, sequence *pushSequence, isSmall bool) (isBatched bool) {
	var batch *pushBatch
	b.mutex.Lock()
	if isSequential := sequence.begin(); !isSequential && isSmall {
		batch = b.joinBatch(now)
	}
	b.activeCount++
	b.mutex.Unlock()
	if batch != nil {
		<-batch.released
	}
	return batch != nil
}

func (b *batcher) end(sequence *pushSequence, isBatched bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	sequence.end()
	b.activeCount--
	if isBatched {
		b.releasedCount--
		b.releasedEndTime = time.Now()
	}
}

// joinBatch returns nil unless batching is on. It requires b.mutex.
func (b *batcher) joinBatch(now time.Time) *pushBatch {
	interval := uint64(now.UnixNano()) / uint64(batchInterval)
	elapsed := time.Duration(uint64(now.UnixNano()) % uint64(batchInterval))
	if b.activeCount > 0 {
		b.concurrentInterval = interval
	}
	// After the clock was set back, the unsigned differences are large.
	isTrial := interval%trialPeriod < batchingLifetime && interval-b.concurrentInterval <= trialPeriod
	if !isTrial && interval-b.usefulInterval > batchingLifetime {
		return nil
	}
	batch := b.batch
	if batch == nil {
		batch = &pushBatch{released: make(chan struct{})}
		b.batch = batch
		time.AfterFunc(batchInterval-elapsed, func() {
			b.mutex.Lock()
			defer b.mutex.Unlock()
			b.release(batch)
		})
	}
	batch.pushCount++
	isFull := batch.pushCount == maxBatchPushes
	isQuiet := elapsed > batchInterval/2 && b.releasedCount == 0 && time.Since(b.releasedEndTime) >= minQuietTime
	if isFull || isQuiet && batch.pushCount > 1 {
		b.usefulInterval = interval
	}
	if isFull {
		b.release(batch)
	}
	return batch
}

// release does nothing if batch is released already. It requires b.mutex.
func (b *batcher) release(batch *pushBatch) {
	if b.batch == batch {
		b.batch = nil
		b.releasedCount += batch.pushCount
		close(batch.released)
	}
}

// pushSequence recognizes a tenant with one client that sends each push soon after the acknowledgement of the previous one.
// Such a client is not held, however many pushes of other tenants are. batcher.mutex guards it.
type pushSequence struct {
	activeCount int
	endTime     time.Time
	// length counts the consecutive pushes that began within batchInterval after the end of the previous one.
	length int
}

// begin registers a push, and reports whether it is sequential. The caller must call end.
func (s *pushSequence) begin() (isSequential bool) {
	s.length++
	if s.activeCount > 0 || time.Since(s.endTime) > batchInterval {
		s.length = 0
	}
	s.activeCount++
	return s.length >= minSequentialPushes
}

func (s *pushSequence) end() {
	s.activeCount--
	s.endTime = time.Now()
}
