package bucket

import (
	"context"
	"io"
	"math"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"ringlog/internal/wait"
)

// A flush or a merge transfers at the speed of the node's link. That fills the link's queue, where it delays and displaces the packets
// of pushes. The pacer therefore limits each direction of the bucket's traffic while packets are queued, and lifts the limit when they
// are not. It needs no link speed, and does nothing on a link with room.
//
// The queue may have another cause, such as the pushes themselves, so the limit has lower bounds. With them, pacing spreads the
// transfers over time, but does not reduce their throughput.

const (
	// PacingInterval is the time between two calls of Pacer.UpdateRates.
	PacingInterval = 100 * time.Millisecond

	// A transfer waits before each chunk. An upload of one chunk does not, since it is probably a document that others wait for.
	pacedChunkBytes = 32 << 10
	// readAheadBytes is about what a sender transmits before the reader has taken any of it.
	readAheadBytes = 128 << 10
	// maxCreditTime is the unused time that a transfer can make up for. It exceeds the inaccuracy of a sleep.
	maxCreditTime = 5 * time.Millisecond

	// A congested interval multiplies the rate by rateDecreaseFactor. The nth uncongested one in a row adds n times rateIncreaseStep
	// of it, so the rate stays near a slow link's capacity, yet rises a thousandfold in 3 s.
	rateDecreaseFactor = 0.7
	rateIncreaseStep   = 0.02
	// unlimitedBytesPerSecond ends the pacing.
	unlimitedBytesPerSecond = 4 << 30

	// The rate has three lower bounds, with means over meanTime:
	//   - minIngestedFraction of the mean rate at which the node receives records. It flushes a third of them.
	//   - minMeanFactor times the mean throughput. The rate therefore grows while transfers wait all the time.
	//   - The rate that finishes the running transfers within maxPacingDelay, which is less than their timeout.
	minIngestedFraction = 0.5
	minMeanFactor       = 1.5
	meanTime            = 10 * time.Second
	maxPacingDelay      = 10 * time.Second
)

// Pacer limits the rates of large uploads and range reads. Only one goroutine may call its methods.
type Pacer struct {
	uploads, downloads     directionPacer
	ingestedBytesPerSecond float64
	// congestedTime is the total length of the congested intervals, in nanoseconds.
	congestedTime atomic.Int64
}

type directionPacer struct {
	// limiter is nil while the rate is unlimited.
	limiter atomic.Pointer[rate.Limiter]
	// runningBytes is the total size of the running transfers, and intervalBytes what was transferred since the last update.
	runningBytes, intervalBytes atomic.Int64

	meanBytesPerSecond float64
	uncongestedCount   int
}

// IsActive reports whether the next UpdateRates depends on its argument isCongested.
func (p *Pacer) IsActive() bool { return p.uploads.isActive() || p.downloads.isActive() }

func (d *directionPacer) isActive() bool {
	return d.limiter.Load() != nil || d.runningBytes.Load()+d.intervalBytes.Load() > 2*readAheadBytes
}

// UpdateRates ends an interval of length elapsed. isCongested tells whether the node's link had a queue throughout it.
// ingestedBytes is the size of the records that the node has received in it.
func (p *Pacer) UpdateRates(elapsed time.Duration, isCongested bool, ingestedBytes int64) {
	if isCongested {
		p.congestedTime.Add(int64(elapsed))
	}
	addToMean(&p.ingestedBytesPerSecond, float64(ingestedBytes)/elapsed.Seconds(), elapsed)
	p.uploads.updateRate(elapsed, isCongested, p.ingestedBytesPerSecond*minIngestedFraction)
	p.downloads.updateRate(elapsed, isCongested, p.ingestedBytesPerSecond*minIngestedFraction)
}

func (p *Pacer) registerMetrics(registerer prometheus.Registerer) {
	promauto.With(registerer).NewCounterFunc(prometheus.CounterOpts{
		Name: "ringlog_bucket_congested_seconds_total", Help: "Time in which a queue on the node's link has slowed the bucket's traffic.",
	}, func() float64 { return time.Duration(p.congestedTime.Load()).Seconds() })
}

func addToMean(mean *float64, sample float64, elapsed time.Duration) {
	*mean += (sample - *mean) * min(elapsed.Seconds()/meanTime.Seconds(), 1)
}

func (d *directionPacer) getRate() float64 {
	if limiter := d.limiter.Load(); limiter != nil {
		return float64(limiter.Limit())
	}
	return math.Inf(1)
}

func (d *directionPacer) updateRate(elapsed time.Duration, isCongested bool, minRate float64) {
	throughput := float64(d.intervalBytes.Swap(0)) / elapsed.Seconds()
	addToMean(&d.meanBytesPerSecond, throughput, elapsed)
	next := d.getRate()
	if d.uncongestedCount++; isCongested {
		d.uncongestedCount, next = 0, rateDecreaseFactor*min(next, throughput)
	} else {
		next *= 1 + rateIncreaseStep*float64(d.uncongestedCount)
	}
	minRate = max(minRate, minMeanFactor*d.meanBytesPerSecond, float64(d.runningBytes.Load())/maxPacingDelay.Seconds())
	next = max(next, minRate, minBytesPerSecond)
	if next >= unlimitedBytesPerSecond {
		d.limiter.Store(nil)
		return
	}
	burstBytes := max(pacedChunkBytes, int(next*maxCreditTime.Seconds()))
	if limiter := d.limiter.Load(); limiter != nil {
		limiter.SetLimit(rate.Limit(next))
		limiter.SetBurst(burstBytes)
	} else {
		d.limiter.Store(rate.NewLimiter(rate.Limit(next), burstBytes))
	}
}

// pacedTransfer is an io.Reader of the body of one request or response.
type pacedTransfer struct {
	ctx    context.Context
	pacer  *directionPacer
	source io.Reader
	size   int
	// isExempt makes the transfer count toward the rate without waiting.
	isExempt bool
	// uncountedBytes is the part of size for which the transfer has not yet waited.
	uncountedBytes int
}

// startTransfer returns a transfer of size bytes, whose end method must be called.
func (d *directionPacer) startTransfer(ctx context.Context, size int) *pacedTransfer {
	d.runningBytes.Add(int64(size))
	return &pacedTransfer{ctx: ctx, pacer: d, size: size, uncountedBytes: size}
}

func (t *pacedTransfer) end() { t.pacer.runningBytes.Add(-int64(t.size)) }

// waitForBytes returns once byteCount more bytes may be transferred, or the context has ended, which fails the request anyway.
func (t *pacedTransfer) waitForBytes(byteCount int) {
	byteCount = min(byteCount, t.uncountedBytes)
	t.uncountedBytes -= byteCount
	t.pacer.intervalBytes.Add(int64(byteCount))
	for limiter := t.pacer.limiter.Load(); limiter != nil && byteCount > 0 && t.ctx.Err() == nil; byteCount -= pacedChunkBytes {
		if delay := limiter.ReserveN(time.Now(), min(byteCount, pacedChunkBytes)).Delay(); delay > 0 && !t.isExempt {
			wait.Sleep(t.ctx, delay)
		}
	}
}

func (t *pacedTransfer) Read(dst []byte) (int, error) {
	if t.pacer.limiter.Load() != nil {
		dst = dst[:min(len(dst), pacedChunkBytes)]
	}
	count, err := t.source.Read(dst)
	t.waitForBytes(count)
	return count, err
}
