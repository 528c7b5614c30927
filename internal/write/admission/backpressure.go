package admission

import (
	"math"
	"sync"
	"time"
)

const (
	// UpdateInterval is the time between two calls of Backpressure.Update.
	UpdateInterval = 500 * time.Millisecond
	// A gap of maxUpdateGap between two updates shows that the process was paused.
	maxUpdateGap = 3 * time.Second
	// Rates are measured over observationTime, which covers a few rounds and outlasts a brief slowdown.
	observationTime    = 25 * time.Second
	backlogSampleCount = int(observationTime / UpdateInterval)
	// The mean of loadSampleCount samples ignores the dips between the rounds of an overload.
	loadSampleCount = 24

	// Writes saturate the cluster if a Load exceeds all of these. Time outside the slots counts as writes. Below minPeerSaturation, the
	// other nodes have room for this node's part of the publishing.
	minSaturation     = 0.85
	minPeerSaturation = 0.75
	minWriteShare     = 0.65
	// Load.Saturation is an average, which reaches minSaturation about onsetSampleCount updates after the cores have filled.
	onsetSampleCount = 4

	// A lasting limit keeps the backlog near what a node publishes in targetBacklogTime, or twice the size at which a round starts.
	targetBacklogTime      = 8 * time.Second
	minBacklogBytesPerCore = 256 << 20
	// maxGraceBytesPerCore starts the limit of a deep overload before observationTime has passed.
	maxGraceBytesPerCore = 5 << 29
	// In a catch-up, a round publishes more than arrives meanwhile, so the backlog does not double. maxGrowthFactor adds a margin.
	maxGrowthFactor = 2.5
	// These are the time constants with which tenantBacklog.publishRate and tenantBacklog.graceBytes decay.
	publishTimeConstant, graceTimeConstant = 30 * time.Second, 15 * time.Second
	// A limit ends once the backlog has been within its threshold for limitTimeout, which outlasts the dip after a long round.
	limitTimeout = 30 * time.Second
)

// Load is a sample of the CPU use of a node.
type Load struct {
	// Saturation is that of peer.Load, and PeerSaturation its median over the other nodes. WriteShare is Saturation without searches.
	Saturation, PeerSaturation, WriteShare float64
}

func (l Load) isSaturatedByWrites() bool {
	return l.Saturation > minSaturation && l.PeerSaturation > minPeerSaturation && l.WriteShare > minWriteShare
}

// Backlog describes a large tenant on one node, in raw bytes.
type Backlog struct {
	// ReceivedBytes counts from the previous sample.
	UnpublishedBytes, ReceivedBytes int64
}

// Backpressure limits a burst to the rate at which the cluster can publish it. The zero value refuses nothing. It is safe for
// concurrent use.
//
// Accepting a line takes a fraction of the CPU time that publishing it does, and pushes run first. So a Window, which sees only
// their latency, admits more than the cluster can sustain, and the unpublished data grows. Each search of the tenant must read all
// of it.
//
// Neither saturation nor a backlog shows an overload: the catch-up after a fault has both. Refusing a burst that fits is worse than
// a large backlog, so a limit starts only if writes saturate the cluster, the backlog has grown by maxGrowthFactor since they began to,
// and it exceeds all that has arrived in observationTime. That threshold then falls to targetBacklogTime of publishing. The admitted
// rate falls from the whole burst at the threshold to the baseline at twice the threshold.
type Backpressure struct {
	mutex      sync.Mutex
	updateTime time.Time
	// loads holds the last samples, oldest first.
	loads   [loadSampleCount]Load
	tenants map[string]*tenantBacklog
}

type tenantBacklog struct {
	// samples has at most backlogSampleCount+1 elements, oldest first.
	samples []Backlog
	// publishRate is the recent maximum of the bytes per second over observationTime.
	publishRate float64
	// explainedBytes is the least backlog since writes began to saturate the cluster.
	explainedBytes int64
	// graceBytes is the threshold at which a limit starts. It decays during the limit.
	graceBytes float64
	// exceededTime is when a limited backlog last exceeded its threshold.
	exceededTime time.Time
	maxMultiple  float64
}

// Update adjusts the limits. backlogs is nil while publishing fails, which ends all limits.
func (b *Backpressure) Update(load Load, backlogs map[string]Backlog, coreCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now, previous := time.Now(), b.tenants
	if now.Sub(b.updateTime) > maxUpdateGap {
		previous = nil
	}
	b.updateTime = now
	copy(b.loads[:], b.loads[1:])
	b.loads[loadSampleCount-1] = load
	var mean Load
	for _, sample := range b.loads {
		mean.Saturation += sample.Saturation / loadSampleCount
		mean.PeerSaturation += sample.PeerSaturation / loadSampleCount
		mean.WriteShare += sample.WriteShare / loadSampleCount
	}
	b.tenants = make(map[string]*tenantBacklog, len(backlogs))
	for tenant, sample := range backlogs {
		backlog := previous[tenant]
		if backlog == nil {
			backlog = &tenantBacklog{explainedBytes: sample.UnpublishedBytes}
		}
		b.tenants[tenant] = backlog
		backlog.addSample(sample)
		if now.Sub(backlog.exceededTime) >= limitTimeout {
			backlog.resetThreshold(load.isSaturatedByWrites() || mean.isSaturatedByWrites(), int64(coreCount))
			if !mean.isSaturatedByWrites() {
				continue
			}
		}
		backlog.updateLimit(now, minBacklogBytesPerCore*float64(coreCount))
	}
}

func (t *tenantBacklog) addSample(sample Backlog) {
	t.samples = append(t.samples[max(len(t.samples)-backlogSampleCount, 0):], sample)
	publishedBytes := t.samples[0].UnpublishedBytes + t.sumReceivedBytes() - sample.UnpublishedBytes
	t.publishRate = max(t.publishRate*getDecay(publishTimeConstant), float64(publishedBytes)/observationTime.Seconds())
	t.maxMultiple = 0
	t.explainedBytes = min(t.explainedBytes, sample.UnpublishedBytes)
}

func (t *tenantBacklog) sumReceivedBytes() (sum int64) {
	for _, sample := range t.samples[1:] {
		sum += sample.ReceivedBytes
	}
	return sum
}

// resetThreshold updates a backlog without a limit.
func (t *tenantBacklog) resetThreshold(isSaturated bool, coreCount int64) {
	if !isSaturated {
		t.explainedBytes = t.samples[max(len(t.samples)-1-onsetSampleCount, 0)].UnpublishedBytes
	}
	receivedBytes := t.sumReceivedBytes() * int64(backlogSampleCount) / int64(max(len(t.samples)-1, 1))
	t.graceBytes = max(float64(min(receivedBytes, maxGraceBytesPerCore*coreCount)), maxGrowthFactor*float64(t.explainedBytes))
}

func (t *tenantBacklog) updateLimit(now time.Time, minBytes float64) {
	t.graceBytes *= getDecay(graceTimeConstant)
	threshold := max(t.graceBytes, t.publishRate*targetBacklogTime.Seconds(), minBytes)
	if fullness := float64(t.samples[len(t.samples)-1].UnpublishedBytes) / threshold; fullness > 1 {
		t.exceededTime, t.maxMultiple = now, max((2-fullness)*BurstFactor, baselineRefillFactor)
	}
}

// getDecay returns the factor of an exponential decay over UpdateInterval.
func getDecay(timeConstant time.Duration) float64 {
	return math.Exp(-UpdateInterval.Seconds() / timeConstant.Seconds())
}

// GetMaxMultiple returns the limit on the cluster-wide admitted rate of tenant, as a multiple of its baseline, or 0 if it has none.
func (b *Backpressure) GetMaxMultiple(tenant string) float64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if backlog := b.tenants[tenant]; backlog != nil {
		return backlog.maxMultiple
	}
	return 0
}
