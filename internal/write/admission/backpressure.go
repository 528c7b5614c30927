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
	// Rates are averages with the time constant averagingTime, and their peaks decay with peakDecayTime.
	averagingTime, peakDecayTime = 4 * time.Second, 30 * time.Second

	// The cluster is saturated if a Load exceeds both of these. Below minPeerSaturation, the other nodes have room for
	// this node's part of the publishing.
	minSaturation     = 0.85
	minPeerSaturation = 0.75
	// A saturation lasts for saturationTimeout, which bridges the dips of an overload.
	saturationTimeout = 4 * time.Second
	// Publishing is stalled after stallTimeout without a commit.
	stallTimeout = 3 * time.Second

	// A limit starts once the backlog has grown by the arrivals of maxGrowth. In a saturated cluster,
	// maxSaturatedGrowth suffices, if the writes would not fit without the searches either.
	maxSaturatedGrowth = 6 * time.Second
	maxGrowth          = 20 * time.Second
	// It then moves the backlog toward what the node publishes in targetBacklogTime, and at least
	// minBacklogBytesPerCore, which covers the slices in progress. A shortfall is admitted over fillTime, and an excess
	// withheld over drainTime.
	targetBacklogTime      = 6 * time.Second
	minBacklogBytesPerCore = 128 << 20
	fillTime, drainTime    = 15 * time.Second, 75 * time.Second
	// minAdmittedShare of the publishing rate is admitted however large the backlog is. The rest drains it.
	minAdmittedShare = 0.82
	// A limit ends once the backlog has been within half of its target for limitTimeout.
	limitTimeout = 15 * time.Second

	// The limit falls from the whole burst at minDiskUsage to the baseline at maxDiskUsage, where replicas begin to
	// refuse its records.
	minDiskUsage, maxDiskUsage = 0.5, 0.75
)

// Load is a sample of the resources of a node.
type Load struct {
	// Saturation is that of peer.Load, and PeerSaturation its median over the other nodes. WriteShare is Saturation without searches.
	Saturation, PeerSaturation, WriteShare float64
	// DiskUsage is the used fraction of the space for records.
	DiskUsage float64
}

// Backlog describes a large tenant on one node, in raw bytes.
type Backlog struct {
	// ReceivedBytes counts from the previous sample.
	UnpublishedBytes, ReceivedBytes int64
	// BaselineMultiple is the result of Limiter.GetBaselineMultiple.
	BaselineMultiple float64
}

// Backpressure limits a burst to the rate at which the cluster can publish it. The zero value refuses nothing. It is safe for
// concurrent use.
//
// Accepting a line takes a fraction of the CPU time that publishing it does, and pushes run first. So a Window, which sees only
// their latency, admits more than the cluster can sustain, and the unpublished data grows. Each search of the tenant must read all
// of it.
//
// A large backlog shows no overload: the catch-up after a fault has one too. Only its growth while publishing works
// does, so the growth during a stall never counts, and only a filling disk limits a burst in an outage of the bucket. A
// limit then admits about the rate of publishing, so the goodput stays level while the backlog drains.
type Backpressure struct {
	mutex sync.Mutex
	// saturationTime is the last update at which the cluster was saturated.
	updateTime, saturationTime time.Time
	tenants                    map[string]*tenantBacklog
}

type tenantBacklog struct {
	unpublishedBytes float64
	// The rates are in bytes per second. baselineMultiple is averaged like them.
	receiveRate, publishRate, peakPublishRate, baselineMultiple float64
	// publishedBytes counts from commitTime, the last sample that has shown a commit.
	publishedBytes float64
	commitTime     time.Time
	// growthBytes is the net growth of the backlog outside stalls, and saturatedGrowthBytes that of the present
	// saturation, if publishing had got the time of the searches too.
	growthBytes, saturatedGrowthBytes float64
	// limitEnd is when the limit ends.
	limitEnd time.Time
	// maxMultiple is 0 without a limit.
	maxMultiple float64
}

// Update adjusts the limits.
func (b *Backpressure) Update(load Load, backlogs map[string]Backlog, coreCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now, previous := time.Now(), b.tenants
	elapsed := now.Sub(b.updateTime)
	if elapsed > maxUpdateGap {
		previous = nil
	}
	if b.updateTime = now; load.Saturation > minSaturation && load.PeerSaturation > minPeerSaturation {
		b.saturationTime = now
	}
	b.tenants = make(map[string]*tenantBacklog, len(backlogs))
	for tenant, sample := range backlogs {
		backlog := previous[tenant]
		if backlog == nil {
			backlog = &tenantBacklog{unpublishedBytes: float64(sample.UnpublishedBytes), commitTime: now}
		} else {
			backlog.addSample(now, max(elapsed, UpdateInterval), sample, load,
				now.Sub(b.saturationTime) < saturationTimeout)
		}
		b.tenants[tenant] = backlog
		backlog.updateLimit(now, load.DiskUsage, minBacklogBytesPerCore*float64(coreCount))
	}
}

func (t *tenantBacklog) addSample(now time.Time, elapsed time.Duration, sample Backlog, load Load, isSaturated bool) {
	receivedBytes, growthBytes := float64(sample.ReceivedBytes), float64(sample.UnpublishedBytes)-t.unpublishedBytes
	t.unpublishedBytes += growthBytes
	t.publishedBytes += receivedBytes - growthBytes
	t.receiveRate += getWeight(elapsed, averagingTime) * (receivedBytes/elapsed.Seconds() - t.receiveRate)
	t.baselineMultiple += getWeight(elapsed, averagingTime) * (sample.BaselineMultiple - t.baselineMultiple)
	// The two counts of a sample are not taken together, so a small difference is no commit.
	if growthBytes < 0.9*receivedBytes {
		interval := max(now.Sub(t.commitTime), UpdateInterval)
		t.publishRate += getWeight(interval, averagingTime) * (t.publishedBytes/interval.Seconds() - t.publishRate)
		t.peakPublishRate = max(t.peakPublishRate*(1-getWeight(interval, peakDecayTime)), t.publishRate)
		t.commitTime, t.publishedBytes = now, 0
	}
	if isSaturated || now.Sub(t.commitTime) < stallTimeout {
		t.growthBytes = max(t.growthBytes+growthBytes, 0)
	}
	publishableBytes := (receivedBytes - growthBytes) * max(load.Saturation/max(load.WriteShare, 0.1), 1)
	if t.saturatedGrowthBytes = max(t.saturatedGrowthBytes+receivedBytes-publishableBytes, 0); !isSaturated {
		t.saturatedGrowthBytes = 0
	}
}

// getWeight returns the weight in an exponential moving average of a sample that has held for elapsed.
func getWeight(elapsed, timeConstant time.Duration) float64 {
	return 1 - math.Exp(-elapsed.Seconds()/timeConstant.Seconds())
}

func (t *tenantBacklog) updateLimit(now time.Time, diskUsage, minBytes float64) {
	targetBytes := max(t.peakPublishRate*targetBacklogTime.Seconds(), minBytes)
	// The backlog is least just after a commit, which through level 0 can take many seconds.
	hasGrown := t.commitTime.Equal(now) && t.unpublishedBytes > targetBytes &&
		(t.saturatedGrowthBytes > t.receiveRate*maxSaturatedGrowth.Seconds() ||
			t.growthBytes > t.receiveRate*maxGrowth.Seconds())
	maxMultiple := math.Inf(1)
	if t.receiveRate > 0 && (hasGrown || now.Before(t.limitEnd) && t.unpublishedBytes > targetBytes/2) {
		t.limitEnd = now.Add(limitTimeout)
		excessBytes := t.unpublishedBytes - targetBytes
		rate := max(t.publishRate-min(excessBytes/drainTime.Seconds(), excessBytes/fillTime.Seconds()),
			minAdmittedShare*t.publishRate)
		maxMultiple = t.baselineMultiple * rate / t.receiveRate
	}
	if diskUsage > minDiskUsage {
		maxMultiple = min(maxMultiple, refillFactor*(maxDiskUsage-diskUsage)/(maxDiskUsage-minDiskUsage))
	}
	if t.maxMultiple = max(maxMultiple, baselineRefillFactor); t.maxMultiple > refillFactor {
		t.maxMultiple = 0
	}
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
