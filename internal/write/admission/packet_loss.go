package admission

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// A link is full from maxLossRatio. minSegmentCount keeps single losses of an idle node below that.
	maxLossRatio    = 0.003
	minSegmentCount = 2000
	// lossAveragingTime is the time constant of the counts. fullLinkTimeout outlasts the dip that yielding causes.
	lossAveragingTime = 2 * time.Second
	fullLinkTimeout   = 15 * time.Second
)

// SegmentCounts holds the TCP segments that a machine has sent, and those of them that it has had to send again.
type SegmentCounts struct{ Sent, Lost float64 }

// ReadSegmentCounts returns the counts of the process's network namespace, or the zero value on a system without /proc.
// A retransmission that the receiver reports as a duplicate does not count, since any pause of the receiving machine
// causes those.
func ReadSegmentCounts() SegmentCounts {
	self, err := procfs.Self()
	if err != nil {
		return SegmentCounts{}
	}
	snmp, _ := self.Snmp()
	netstat, _ := self.Netstat()
	if snmp.OutSegs == nil || snmp.RetransSegs == nil || netstat.TCPDSACKRecv == nil {
		return SegmentCounts{}
	}
	return SegmentCounts{Sent: *snmp.OutSegs, Lost: *snmp.RetransSegs - *netstat.TCPDSACKRecv}
}

// LossDetector tells a full link from busy CPUs. Both add about 100 ms to a push, but only the link then loses packets,
// and so delays other tenants by retransmission timeouts. The zero value is ready for use.
type LossDetector struct {
	previous, recent SegmentCounts
	lossTime         time.Time
	// ratio holds the bits of a float64.
	ratio atomic.Uint64
}

// Update takes the current counts once in UpdateInterval, and reports whether a link has recently been full.
func (d *LossDetector) Update(counts SegmentCounts) (isLinkFull bool) {
	if d.previous.Sent > 0 {
		decay := 1 - getWeight(UpdateInterval, lossAveragingTime)
		d.recent.Sent = d.recent.Sent*decay + counts.Sent - d.previous.Sent
		d.recent.Lost = max(d.recent.Lost*decay+counts.Lost-d.previous.Lost, 0)
	}
	d.previous = counts
	ratio := d.recent.Lost / max(d.recent.Sent, minSegmentCount)
	if d.ratio.Store(math.Float64bits(ratio)); ratio >= maxLossRatio {
		d.lossTime = time.Now()
	}
	return time.Since(d.lossTime) < fullLinkTimeout
}

// GetLossRatio returns the recent fraction of lost segments. It is safe for concurrent use.
func (d *LossDetector) GetLossRatio() float64 { return math.Float64frombits(d.ratio.Load()) }
