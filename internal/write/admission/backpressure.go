package admission

import (
	"cmp"
	"math"
	"sync"
	"time"
)

const (
	// A node lacks CPU time if its saturation exceeds targetSaturation. A limit on pushes starts only if writes alone take over
	// targetWriteShare. Time outside the slots counts as writes.
	targetSaturation = 0.9
	targetWriteShare = 0.65
	// Below minPeerSaturation, the other nodes have room for this node's part of the publishing.
	minPeerSaturation = 0.8

	// A node that has had spareHeadroom for minSpareTime is not merely waiting for the other parts of a round.
	spareHeadroom = 0.1
	minSpareTime  = 2 * time.Second
	// Below minLaggingSaturation, a backlog waits for something else than CPU time.
	minLaggingSaturation = 0.7
	// minSaturatedTime keeps one round from starting a limit.
	minSaturatedTime = 2 * time.Second
	// minBacklogBytesPerCore is twice the size at which a round starts.
	minBacklogBytesPerCore = 256 << 20

	// A limit starts only if the backlog exceeds both maxGrowthFactor times tenantBacklog.explainedBytes, and twice the most that was
	// published in drainSampleCount samples of the last historySampleCount, which reach back to the time before a fault. The latter
	// size is kept between minOnsetBytesPerCore and maxOnsetBytesPerCore.
	maxGrowthFactor      = 2.5
	drainSampleCount     = int(15 * time.Second / UpdateInterval)
	historySampleCount   = int(time.Minute / UpdateInterval)
	minOnsetBytesPerCore = 512 << 20
	maxOnsetBytesPerCore = 2 << 30
	// The target of a limit is what is published in maxRoundInterval, as the mean of targetIntervalCount such intervals.
	targetIntervalCount = 3

	// A tenant lags from minLaggingFullness of its bound, so that its searches yield long before its pushes are refused.
	minLaggingFullness = 0.75
	// A limit ends once it refuses for under minRefusalTimeShare of the time: the rounds of a burst that barely fits exceed the target
	// too. It also ends within its target, after limitTimeout without saturation by writes.
	minRefusalTimeShare = 1.0 / 3
	limitTimeout        = 2 * maxRoundInterval
	maxRoundInterval    = 10 * time.Second

	// UpdateInterval is the time between two calls of Backpressure.Update.
	UpdateInterval = 500 * time.Millisecond
	// Load.Saturation is an average, which reaches its target about onsetSampleCount updates after the cores have filled. It
	// was then over minSampledSaturation.
	onsetSampleCount     = 5
	minSampledSaturation = 0.4
	// A backlog falls with each round, so its usual size is the largest of peakSampleCount samples.
	peakSampleCount = int(maxRoundInterval / UpdateInterval)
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

// getHeadroom is negative if the cluster lacks CPU time.
func (l Load) getHeadroom() float64 {
	return max(targetSaturation-l.Saturation, minPeerSaturation-l.PeerSaturation)
}

// Backpressure limits a burst to the rate at which the cluster can publish it. The zero value refuses nothing. It is safe for
// concurrent use.
//
// Accepting a line takes a fraction of the CPU time that publishing it does, and pushes run first. So a Window, which sees only
// their latency, admits more than the cluster can sustain, and the unpublished data grows. Each search of the tenant must read all
// of it, which leaves still less time for publishing.
//
// Neither saturation nor a backlog shows an overload: the catch-up after a fault has both. But if a burst fits, a round publishes
// more than arrives meanwhile, so the backlog never doubles. A tenant's bound is therefore twice its backlog when the node last had
// CPU time to spare. Near that bound, the tenant is reported as lagging, which slows and limits its costly searches.
//
// Refusing a burst that fits is worse than a large backlog, so a limit needs more evidence. The backlog must have outgrown its
// explained size while writes saturated the node, and be too large to drain in 30 s. The limit then holds it at a lower
// target, which follows the measured rate of publishing. The admitted rate falls from the whole burst at the target to the baseline at
// twice the target.
//
// Each node of a shard finds that evidence at another time, and one node's refusals are only a part of the burst. The nodes therefore
// share the start of a limit, through ListLargeBacklogs and AdoptLimit. Each ends its limit by itself.
type Backpressure struct {
	mutex sync.Mutex
	// resumeTime is the end of the last pause of the process. The replicas then copy the backlog of their peers.
	updateTime, resumeTime time.Time
	// busyTime is the time of the last update without spareHeadroom, and overloadTime that of the last at which writes saturated the node.
	busyTime, overloadTime time.Time
	// samples holds the results of the last calls of Load.ReadBacklogs, oldest first.
	samples [historySampleCount]map[string]int64
	tenants map[string]*tenantBacklog
}

type tenantBacklog struct {
	startTime time.Time
	// maxBytes is the bound of the backlog.
	maxBytes int64
	// explainedBytes is the backlog's usual size, plus its growth while writes did not saturate the node, as in a stall, or just after a pause.
	explainedBytes int64
	// isAdopted is set if another node has started the limit.
	isLimited, isAdopted bool
	// refusalSample is 1 if AdmitPush has refused a push since the last Update. refusalTimeShare is its moving average, and is 1 at the
	// start of a limit. A share of the pushes would be low for clients that back off.
	refusalSample, refusalTimeShare float64
	// maxMultiple is the limit in multiples of the baseline.
	maxMultiple float64
}

// estimatePublishedBytes sums the decreases of the backlog of tenant in samples. A size of 0 is a missing sample.
func estimatePublishedBytes(samples []map[string]int64, tenant string) (publishedBytes int64) {
	var previousSize, growth int64
	for _, sample := range samples {
		size := sample[tenant]
		if size > 0 && size < previousSize {
			// About as much has arrived as before the previous sample.
			publishedBytes += previousSize - size + growth
			growth = 0
		} else if size > 0 && previousSize > 0 {
			growth = size - previousSize
		}
		previousSize = cmp.Or(size, previousSize)
	}
	return publishedBytes
}

// getOnsetBytes returns the size of the backlog of tenant above which a limit starts. It requires b.mutex.
func (b *Backpressure) getOnsetBytes(tenant string, coreCount int) int64 {
	var publishedBytes int64
	for start := range historySampleCount - drainSampleCount {
		publishedBytes = max(publishedBytes, estimatePublishedBytes(b.samples[start:start+drainSampleCount+1], tenant))
	}
	drainableBytes := min(max(2*publishedBytes, minOnsetBytesPerCore*int64(coreCount)), maxOnsetBytesPerCore*int64(coreCount))
	return max(drainableBytes, int64(maxGrowthFactor*float64(b.tenants[tenant].explainedBytes)))
}

// getTargetBytes returns the size of the backlog of tenant up to which a limit refuses nothing. It requires b.mutex.
func (b *Backpressure) getTargetBytes(tenant string, coreCount int) int64 {
	publishedBytes := estimatePublishedBytes(b.samples[historySampleCount-targetIntervalCount*peakSampleCount:], tenant)
	return max(publishedBytes/targetIntervalCount, minBacklogBytesPerCore*int64(coreCount))
}

// Update adjusts the limits. It returns the lagging tenants, whose searches must yield to their publishing.
func (b *Backpressure) Update(load Load) (laggingTenants map[string]bool) {
	var sizes map[string]int64
	if load.Saturation > minSampledSaturation {
		sizes = load.ReadBacklogs()
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now, headroom := time.Now(), load.getHeadroom()
	if now.Sub(b.updateTime) > maxUpdateGap {
		b.tenants = map[string]*tenantBacklog{}
		clear(b.samples[:])
		if !b.updateTime.IsZero() {
			b.resumeTime = now
		}
	}
	b.updateTime = now
	if headroom < spareHeadroom {
		b.busyTime = now
	}
	isOverloaded := headroom < 0 && load.WriteShare > targetWriteShare
	if isOverloaded {
		b.overloadTime = now
	}
	for tenant, size := range sizes {
		if b.tenants[tenant] == nil && headroom < 0 {
			var peakBytes int64
			for _, sample := range b.samples[historySampleCount+1-onsetSampleCount-peakSampleCount:][:peakSampleCount] {
				peakBytes = max(peakBytes, sample[tenant])
			}
			// After missing samples, as in an outage of the bucket, the earlier ones say nothing about the present backlog.
			if b.samples[historySampleCount-onsetSampleCount][tenant] == 0 {
				peakBytes = max(peakBytes, size)
			}
			maxBytes := max(2*peakBytes, minBacklogBytesPerCore*int64(load.CoreCount))
			b.tenants[tenant] = &tenantBacklog{startTime: now, maxBytes: maxBytes, explainedBytes: peakBytes, refusalTimeShare: 1}
		}
	}
	previousSizes := b.samples[historySampleCount-1]
	copy(b.samples[:], b.samples[1:])
	b.samples[historySampleCount-1] = sizes
	laggingTenants = map[string]bool{}
	for tenant, backlog := range b.tenants {
		size, previousSize := sizes[tenant], previousSizes[tenant]
		fullness := float64(size) / float64(backlog.maxBytes)
		targetBytes := b.getTargetBytes(tenant, load.CoreCount)
		if !isOverloaded || now.Sub(b.resumeTime) < maxRoundInterval {
			backlog.explainedBytes = max(backlog.explainedBytes, min(backlog.explainedBytes+size-previousSize, size))
		}
		// A bound that ends beside a backlog of over half of it is followed by a higher one.
		hasEnded := now.Sub(b.busyTime) >= minSpareTime || fullness == 0 || fullness <= 0.5 && headroom >= spareHeadroom
		if backlog.isLimited {
			backlog.refusalTimeShare += (backlog.refusalSample - backlog.refusalTimeShare) / float64(drainSampleCount)
			// The CPU use also dips between the rounds of an overload, so that alone ends no limit.
			hasEnded = backlog.refusalTimeShare < minRefusalTimeShare && size <= 2*targetBytes || size <= targetBytes && now.Sub(b.overloadTime) >= limitTimeout
		}
		if hasEnded {
			delete(b.tenants, tenant)
			continue
		}
		backlog.maxMultiple, backlog.refusalSample = math.Inf(1), 0
		if max(load.Saturation, load.PeerSaturation) <= minLaggingSaturation || now.Sub(backlog.startTime) < minSaturatedTime {
			continue
		}
		if !backlog.isLimited && isOverloaded && now.Sub(backlog.startTime) >= maxRoundInterval {
			backlog.isLimited = size > b.getOnsetBytes(tenant, load.CoreCount)
		}
		if backlog.isLimited && size > targetBytes {
			backlog.maxMultiple = max((2-float64(size)/float64(targetBytes))*BurstFactor, baselineRefillFactor)
		}
		if backlog.isLimited || fullness > minLaggingFullness {
			laggingTenants[tenant] = true
		}
	}
	return laggingTenants
}

// ListLargeBacklogs returns the tenants whose backlogs exceeded their targets at the last Update. An element is true if this node has
// started a limit. An adopted limit is not passed on, or two nodes could keep restarting each other's.
func (b *Backpressure) ListLargeBacklogs(coreCount int) map[string]bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	hasOwnLimit := map[string]bool{}
	for tenant, size := range b.samples[historySampleCount-1] {
		if size > b.getTargetBytes(tenant, coreCount) {
			backlog := b.tenants[tenant]
			hasOwnLimit[tenant] = backlog != nil && backlog.isLimited && !backlog.isAdopted
		}
	}
	return hasOwnLimit
}

// AdoptLimit starts a limit, from the next Update, for a tenant of ListLargeBacklogs that another node limits.
func (b *Backpressure) AdoptLimit(tenant string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if backlog := b.tenants[tenant]; backlog == nil || !backlog.isLimited {
		b.tenants[tenant] = &tenantBacklog{isLimited: true, isAdopted: true, refusalTimeShare: 1, maxMultiple: math.Inf(1)}
	}
}

// AdmitPush takes the cluster-wide admitted rate of tenant, and reports whether that is within its limit.
func (b *Backpressure) AdmitPush(tenant string, baselineMultiple float64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	backlog := b.tenants[tenant]
	if backlog == nil || baselineMultiple <= backlog.maxMultiple {
		return true
	}
	backlog.refusalSample = 1
	return false
}
