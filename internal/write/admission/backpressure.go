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

	// minRefusalBytesPerCore leaves room for the backlog of a node's failure beside searches.
	minRefusalBytesPerCore = 1 << 30

	// A tenant lags from minLaggingFullness of its bound, so that its searches yield long before its pushes are refused.
	minLaggingFullness = 0.75
	// Within the refusal threshold, a limit ends once the backlog has been below half of its bound for maxRoundInterval, or writes
	// have not saturated the node for twice as long.
	maxRoundInterval = 10 * time.Second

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
// Refusing a burst that fits is worse than a large backlog, so pushes are refused only above a threshold of at least twice the bound.
// What accumulates while writes do not saturate the node, as in a stall beside searches, raises that threshold. The admitted rate falls
// from the whole burst at the threshold to the baseline at twice the threshold. Nothing is refused below it, so ordinary rounds do not
// prolong the refusals.
type Backpressure struct {
	mutex      sync.Mutex
	updateTime time.Time
	// busyTime is the time of the last update without spareHeadroom, and overloadTime that of the last at which writes saturated the node.
	busyTime, overloadTime time.Time
	// samples holds the results of the last calls of Load.ReadBacklogs, oldest first.
	samples [peakSampleCount + onsetSampleCount - 1]map[string]int64
	tenants map[string]*tenantBacklog
}

type tenantBacklog struct {
	startTime time.Time
	// maxBytes is the bound of the backlog, and halfExceededTime when the backlog last exceeded half of it.
	maxBytes         int64
	halfExceededTime time.Time
	// refusalBytes is the refusal threshold. belowThresholdTime is when the backlog was last within it.
	refusalBytes       int64
	belowThresholdTime time.Time
	// isLimited is set once an overload has kept the backlog above refusalBytes for maxRoundInterval. refusalBytes is then fixed.
	isLimited bool
	// maxMultiple is the limit in multiples of the baseline.
	maxMultiple float64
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
			for _, sample := range b.samples[:peakSampleCount] {
				peakBytes = max(peakBytes, sample[tenant])
			}
			maxBytes := max(2*cmp.Or(peakBytes, size), minBacklogBytesPerCore*int64(load.CoreCount))
			refusalBytes := max(2*maxBytes, minRefusalBytesPerCore*int64(load.CoreCount))
			b.tenants[tenant] = &tenantBacklog{startTime: now, maxBytes: maxBytes, refusalBytes: refusalBytes, belowThresholdTime: now}
		}
	}
	copy(b.samples[:], b.samples[1:])
	b.samples[len(b.samples)-1] = sizes
	laggingTenants = map[string]bool{}
	for tenant, backlog := range b.tenants {
		fullness := float64(sizes[tenant]) / float64(backlog.maxBytes)
		if fullness > 0.5 {
			backlog.halfExceededTime = now
		}
		// The CPU use also dips between the rounds of an overload, so nothing raises or ends a threshold that the backlog exceeds.
		isWithinThreshold := sizes[tenant] <= backlog.refusalBytes
		if isWithinThreshold {
			backlog.belowThresholdTime = now
		}
		// A bound that ends beside a backlog of over half of it is followed by a higher one.
		hasEnded := now.Sub(b.busyTime) >= minSpareTime || fullness == 0 || fullness <= 0.5 && headroom >= spareHeadroom
		if backlog.isLimited {
			hasEnded = max(now.Sub(backlog.halfExceededTime), now.Sub(b.overloadTime)/2) >= maxRoundInterval
		}
		if hasEnded && isWithinThreshold {
			delete(b.tenants, tenant)
			continue
		}
		backlog.maxMultiple = math.Inf(1)
		if isWithinThreshold && !backlog.isLimited && now.Sub(b.overloadTime) >= minSpareTime {
			backlog.refusalBytes = max(backlog.refusalBytes, 2*sizes[tenant])
		}
		if max(load.Saturation, load.PeerSaturation) <= minLaggingSaturation || now.Sub(backlog.startTime) < minSaturatedTime {
			continue
		}
		backlog.isLimited = backlog.isLimited || isOverloaded && now.Sub(backlog.belowThresholdTime) >= maxRoundInterval
		if backlog.isLimited && !isWithinThreshold {
			backlog.maxMultiple = max((2-float64(sizes[tenant])/float64(backlog.refusalBytes))*BurstFactor, baselineRefillFactor)
		}
		if backlog.isLimited || fullness > minLaggingFullness {
			laggingTenants[tenant] = true
		}
	}
	return laggingTenants
}

// AdmitPush takes the cluster-wide admitted rate of tenant, and reports whether that is within its limit.
func (b *Backpressure) AdmitPush(tenant string, baselineMultiple float64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	backlog := b.tenants[tenant]
	return backlog == nil || baselineMultiple <= backlog.maxMultiple
}
