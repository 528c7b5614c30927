package admission

import (
	"cmp"
	"math"
	"sync"
	"time"
)

const (
	// A node lacks CPU time for writes if its saturation exceeds targetSaturation, and writes alone take over targetWriteShare. The
	// rest is for searches, which therefore never cause a refusal (I12).
	targetSaturation = 0.9
	targetWriteShare = 0.65
	// Below minPeerSaturation, the other nodes have room for this node's part of the publishing.
	minPeerSaturation = 0.8

	// A node with spareHeadroom is not merely between two rounds.
	spareHeadroom = 0.1
	// Below minLaggingSaturation, a backlog waits for something else than CPU time.
	minLaggingSaturation = 0.7
	// minSaturatedTime keeps one round from starting a limit.
	minSaturatedTime = 2 * time.Second
	// minBacklogBytesPerCore is twice the size at which a round starts.
	minBacklogBytesPerCore = 256 << 20

	// The logarithm of a limit changes each second by headroomGain times the node's distance from its targets. A higher gain would
	// oscillate, since a round follows its pushes by seconds.
	headroomGain = 0.25
	// maxLimitMultiple exceeds the jitter of the measured rate of a burst.
	maxLimitMultiple = 1.5 * BurstFactor

	// UpdateInterval is the time between two calls of Backpressure.Update.
	UpdateInterval = 500 * time.Millisecond
	// Load.Saturation is an average, which reaches its target about onsetSampleCount updates after the cores have filled. It
	// was then over minSampledSaturation.
	onsetSampleCount     = 5
	minSampledSaturation = 0.4
	// A gap of maxUpdateGap between two updates shows that the process was paused.
	maxUpdateGap = 3 * time.Second
)

// Load is a sample of the state of a node.
type Load struct {
	// Saturation is that of peer.Load, and PeerSaturation its median over the other nodes. WriteShare is Saturation without searches.
	Saturation, PeerSaturation, WriteShare float64
	CoreCount                              int
	// ReadBacklogs returns the raw size of each large tenant's unpublished data on this node.
	ReadBacklogs func() map[string]int64
}

// getHeadroom is negative if the cluster lacks CPU time for writes.
func (l Load) getHeadroom() float64 {
	return max(targetSaturation-l.Saturation, targetWriteShare-l.WriteShare, minPeerSaturation-l.PeerSaturation)
}

// Backpressure limits a burst to the rate at which the cluster can publish it. The zero value refuses nothing. It is safe for
// concurrent use.
//
// Accepting a line takes a fraction of the CPU time that publishing it does, and pushes run first. So a Window, which sees only
// their latency, admits more than the cluster can sustain, and the unpublished data grows. Each search of the tenant must read all
// of it, which leaves still less time for publishing.
//
// Neither saturation nor a backlog shows an overload: the catch-up after a fault has both. But if a burst fits, a round publishes
// more than arrives meanwhile, so the backlog never doubles. A tenant is therefore limited once its backlog is twice what it was
// when the node last had CPU time to spare. The limit then holds the node at its targets, and ends at maxLimitMultiple.
type Backpressure struct {
	mutex      sync.Mutex
	updateTime time.Time
	// samples holds the results of the last calls of Load.ReadBacklogs, oldest first.
	samples [onsetSampleCount]map[string]int64
	tenants map[string]*tenantBacklog
}

type tenantBacklog struct {
	startTime time.Time
	maxBytes  int64
	// isLagging means that the backlog exceeds maxBytes. The tenant then gets only its baseline.
	isLagging bool
	// maxMultiple is the limit in multiples of the baseline, or 0 if there is none.
	maxMultiple float64
	// baselineMultiple is the tenant's rate at its last push.
	baselineMultiple float64
}

// Update adjusts the limits.
func (b *Backpressure) Update(load Load) {
	var sizes map[string]int64
	if load.Saturation > minSampledSaturation {
		sizes = load.ReadBacklogs()
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	elapsed, headroom := time.Since(b.updateTime), load.getHeadroom()
	if elapsed > maxUpdateGap {
		b.tenants = map[string]*tenantBacklog{}
		clear(b.samples[:])
	}
	b.updateTime = time.Now()
	for tenant, size := range sizes {
		if b.tenants[tenant] == nil && headroom < 0 {
			onsetBytes := cmp.Or(b.samples[0][tenant], size)
			b.tenants[tenant] = &tenantBacklog{startTime: b.updateTime, maxBytes: max(2*onsetBytes, minBacklogBytesPerCore*int64(load.CoreCount))}
		}
	}
	copy(b.samples[:], b.samples[1:])
	b.samples[onsetSampleCount-1] = sizes
	growth := math.Exp(headroomGain * headroom * elapsed.Seconds())
	for tenant, backlog := range b.tenants {
		size := sizes[tenant]
		backlog.isLagging = size > backlog.maxBytes && load.Saturation > minLaggingSaturation
		switch {
		case backlog.maxMultiple == 0 && (headroom >= spareHeadroom || size == 0),
			// If a limit ended beside a larger backlog, the next one would tolerate twice as much.
			backlog.maxMultiple == maxLimitMultiple && 2*size <= backlog.maxBytes:
			delete(b.tenants, tenant)
		case backlog.maxMultiple > 0:
			backlog.maxMultiple = min(max(backlog.maxMultiple*growth, baselineRefillFactor), maxLimitMultiple)
		case backlog.isLagging && headroom < 0 && time.Since(backlog.startTime) >= minSaturatedTime:
			backlog.maxMultiple = max(min(backlog.baselineMultiple, BurstFactor)/2, baselineRefillFactor)
		}
	}
}

// AdmitPush takes the cluster-wide admitted rate of tenant, and reports whether that is within its limit.
func (b *Backpressure) AdmitPush(tenant string, baselineMultiple float64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	backlog := b.tenants[tenant]
	if backlog == nil {
		return true
	}
	backlog.baselineMultiple = baselineMultiple
	return backlog.maxMultiple == 0 || baselineMultiple <= baselineRefillFactor || !backlog.isLagging && baselineMultiple <= backlog.maxMultiple
}
