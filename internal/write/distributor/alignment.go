package distributor

import (
	"math"
	"sync"
	"time"

	"ringlog/internal/quorum"
	"ringlog/internal/version"
)

const (
	// alignmentInterval is the longest time for which the records of a push wait.
	alignmentInterval = 20 * time.Millisecond
	// A body above maxAlignedBytes costs far more than its messages and syncs do.
	maxAlignedBytes = 1 << 20
	// Each comparisonPeriod begins with a sample in which no push waits, followed by one in which all do. It is no
	// multiple of a second, so agents that send at whole seconds favor neither sample.
	comparisonPeriod = 103 * alignmentInterval
	sampleDuration   = 6 * alignmentInterval
	// countDecay is the weight that the earlier samples keep in each period.
	countDecay = 0.9
	// With under minSampleCount pushes in a sample, most intervals would have a single one.
	minSampleCount = 9
	// Random arrivals make the two sums differ by about the square root of either. maxDeviations times that is a loss.
	maxDeviations = 2
)

var alignmentFeature = version.Feature{Name: "aligned appends", Version: 3}

func (d *Distributor) mayAlign(request *Request) bool {
	r := d.config.Rings.Current()
	return d.config.AlignsAppends && request.ContentLength <= maxAlignedBytes &&
		r != nil && r.GetClusterVersion() >= alignmentFeature.Version
}

// waitToAppend returns when the records of j are due, and sets their Batching.
func (d *Distributor) waitToAppend(j *pushJob, records []record) {
	batching := j.batching
	if batching == quorum.Aligned && len(records) > 0 {
		if d.aligner.waitForInterval(d.config.Clock.Now()) {
			d.metrics.alignedPushes.Inc()
		} else {
			batching = quorum.NotBatched
		}
	}
	for index := range records {
		records[index].Batching = batching
	}
}

// aligner delays encoded records until the end of an interval that all nodes share. A node then sends each peer one
// message instead of several, and a replica syncs and replies once for all writers.
//
// That is free while clients send at their own rate, but clients that wait for each reply would lose throughput. So
// the aligner measures that loss: it compares the pushes that arrive with and without the delay. All nodes take their
// samples at the same times, since waiting clients would otherwise accumulate on the nodes that delay them.
// journal/decisions/aligned-appends.md has the alternatives.
type aligner struct {
	mutex sync.Mutex
	// period is the number of the last comparisonPeriod with a push.
	period int64
	// promptCount and delayedCount are the decaying sums of the pushes in the two kinds of sample.
	promptCount, delayedCount float64
	// released is closed at the end of the current interval. It is nil while no push waits.
	released chan struct{}
}

// waitForInterval registers a push at now. It returns false at once if delays do not pay.
func (a *aligner) waitForInterval(now time.Time) (hasWaited bool) {
	a.mutex.Lock()
	if !a.registerPush(now) {
		a.mutex.Unlock()
		return false
	}
	if a.released == nil {
		a.released = make(chan struct{})
		time.AfterFunc(alignmentInterval-time.Duration(now.UnixNano())%alignmentInterval, a.releasePushes)
	}
	released := a.released
	a.mutex.Unlock()
	<-released
	return true
}

func (a *aligner) releasePushes() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	close(a.released)
	a.released = nil
}

// registerPush counts a push, and reports whether it must wait. It requires mutex.
func (a *aligner) registerPush(now time.Time) (mustWait bool) {
	period, elapsed := now.UnixNano()/int64(comparisonPeriod), time.Duration(now.UnixNano())%comparisonPeriod
	if period == a.period+1 {
		a.promptCount, a.delayedCount = a.promptCount*countDecay, a.delayedCount*countDecay
	} else if period < a.period-1 || period > a.period {
		a.promptCount, a.delayedCount = 0, 0
	}
	// A push that read the clock just before the end of a period may get the mutex after one of the next.
	if period != a.period-1 {
		a.period = period
	}
	isBusy := a.promptCount*(1-countDecay) >= minSampleCount
	switch {
	case elapsed < sampleDuration:
		a.promptCount++
		return false
	case elapsed < 2*sampleDuration:
		a.delayedCount++
		return isBusy
	}
	return isBusy && a.delayedCount >= a.promptCount-maxDeviations*math.Sqrt(a.promptCount)
}
