package distributor

import (
	"sync"
	"time"

	"ringlog/internal/push"
	"ringlog/internal/quorum"
)

const (
	batchInterval = quorum.BatchInterval
	// A push that decompresses to more than maxSmallPushBytes costs more to encode than its messages and syncs do.
	maxSmallPushBytes = 48 << 10
	// smallPushCompressionRatio is assumed for a compressed body.
	smallPushCompressionRatio = 4
	// A batch of maxBatchPushes is released at once.
	maxBatchPushes = 64
	// A push that arrives minIdleTime after all batched ones were acknowledged is no reaction to them.
	minIdleTime = batchInterval / 3
	// Batching lasts for batchingLifetime intervals after the last sign that it pays. It is also tried for that long at the
	// start of each trialPeriod, by all nodes together; otherwise they would delay waiting clients in turn.
	batchingLifetime = 2
	trialPeriod      = 50
)

// isSmallPush classifies request by its headers, since a held push has not been read.
func isSmallPush(request *Request) bool {
	maxBytes := int64(maxSmallPushBytes)
	if request.Format == push.LokiProtobuf || request.Encoding != push.Identity {
		maxBytes /= smallPushCompressionRatio
	}
	return request.ContentLength >= 0 && request.ContentLength <= maxBytes
}

// WaitForBatch may hold a small push for up to batchInterval; see batcher. connection is nil if it is unknown. The caller must
// call end when the push has its result.
//
// It precedes the final authorization and Push, so that a batch also shares one Settings.EnsureCurrent. It neither reads
// request.Body nor charges the tenant.
func (d *Distributor) WaitForBatch(request *Request, connection *Connection) (batching quorum.Batching, end func()) {
	source := pushSource{d.getTenant(request.Tenant), connection}
	isSmall := isSmallPush(request)
	batching = d.batcher.begin(d.config.Clock.Now(), source, isSmall)
	switch {
	case batching.IsHeld():
		d.metrics.batchedPushes.Inc()
	case batching == quorum.Aligned && !d.mayAlign(request):
		batching = quorum.NotBatched
	}
	if isSmall {
		source.tenant.pacer.beginPush()
	}
	return batching, func() {
		if isSmall {
			source.tenant.pacer.endPush()
		}
		d.batcher.end(source, batching)
	}
}

// pushSource is the tenant of a push, and its connection or nil.
type pushSource struct {
	tenant     *tenantState
	connection *Connection
}

// batcher holds a node's small pushes until the end of an interval. Most of the CPU time of such a push goes to messages,
// syncs and wake-ups, which a batch shares. All nodes use the same intervals, so a replica gets the records of all of them
// together. Clocks that disagree cost only that gain.
//
// Holding is free only while clients send at their own rate. Clients that wait for each acknowledgement would lose
// throughput, and send nothing more to batch. Their next pushes arrive just after the acknowledgements. So the sign that
// holding pays is a push that joins a batch well after those, or that fills it. Waiting clients are delayed only by the trials,
// and a single client not at all, since a trial needs concurrent pushes. Beside independent clients, Connection and
// quorum.WaitingTenants exempt the waiting ones. journal/decisions/push-batching.md has the alternatives.
type batcher struct {
	mutex sync.Mutex
	// activeCount is the number of pushes between begin and end, and releasedCount that of those from released batches.
	activeCount, releasedCount int
	// releasedEndTime is when the last push from a batch ended.
	releasedEndTime time.Time
	// concurrentInterval is the last interval with concurrent pushes, and usefulInterval the last in which holding paid.
	concurrentInterval, usefulInterval uint64
	arrivals                           arrivalCounter
	proxiedClients                     [4096]proxiedClient
	// batch is nil while no push is held.
	batch *pushBatch
}

type pushBatch struct {
	pushCount int
	released  chan struct{}
}

// begin registers a push from source. If the push joins a batch, begin returns once that is released. For a
// larger push that may be delayed, it returns quorum.Aligned at once. The caller must call end.
func (b *batcher) begin(now time.Time, source pushSource, isSmall bool) quorum.Batching {
	var batch *pushBatch
	interval, elapsed := uint64(now.UnixNano())/uint64(batchInterval), time.Duration(uint64(now.UnixNano())%uint64(batchInterval))
	b.mutex.Lock()
	quietTime := b.arrivals.addPush(time.Now())
	isSequential := source.connection != nil && source.connection.beginPush(source.tenant, elapsed, quietTime)
	mayWait := !isSequential && !source.tenant.isWaiting.Load()
	if isSmall && mayWait {
		batch = b.joinBatch(interval, elapsed)
	}
	b.activeCount++
	b.mutex.Unlock()
	if !isSmall && mayWait {
		return quorum.Aligned
	}
	if batch == nil {
		return quorum.NotBatched
	}
	<-batch.released
	return quorum.NewBatching(elapsed)
}

func (b *batcher) end(source pushSource, batching quorum.Batching) {
	now := time.Now()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if source.connection != nil {
		source.connection.endTime = now
	}
	b.activeCount--
	if batching.IsHeld() {
		b.releasedCount--
		b.releasedEndTime = now
	}
}

// joinBatch returns nil unless batching is on. elapsed is the time since the start of interval. It requires b.mutex.
func (b *batcher) joinBatch(interval uint64, elapsed time.Duration) *pushBatch {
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
	isIdle := elapsed > batchInterval/2 && b.releasedCount == 0 && time.Since(b.releasedEndTime) >= minIdleTime
	if isFull || isIdle && batch.pushCount > 1 {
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
