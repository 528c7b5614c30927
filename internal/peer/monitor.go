package peer

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/wait"
)

const (
	sampleInterval = 100 * time.Millisecond
	// The monitor probes its peers and its CPU, and decides whether it is an outlier, once in checkInterval.
	checkInterval = 500 * time.Millisecond
	// smoothingTime is the time constant of the averages in a Load.
	smoothingTime = 1500 * time.Millisecond
	// meanSmoothingTime is about the interval at which metrics are scraped.
	meanSmoothingTime = 15 * time.Second

	// A node is busy from minBusySaturation, if it exceeds the median saturation by saturationMargin, or the median queue delay
	// by delayFactor and delayMargin. The latter two also define a slow link or disk.
	minBusySaturation = 0.5
	saturationMargin  = 0.1
	delayFactor       = 4
	delayMargin       = 100 * time.Millisecond
)

// MonitorConfig configures a Monitor. All fields but GetRing and RequestSpeed are required.
type MonitorConfig struct {
	Self  model.Peer
	Table *Nodes
	// ReadUsage and MeasureSpeed are those of package sched.
	ReadUsage    func() (busyTime, searchTime, queueDelay time.Duration)
	MeasureSpeed func() float64
	// ReadCPUTimes is the function of that name.
	ReadCPUTimes func() CPUTimes
	// GetSyncTime is wal.Log.GetMinSyncTime, or returns 0 on a node without a WAL.
	GetSyncTime func() time.Duration
	// IsReady reports whether the node would be ready if it were no outlier.
	IsReady func() bool
	// ListNeighbors returns a few nodes with which this one exchanges messages anyway.
	ListNeighbors func() []model.Peer
	// ListNodes returns the serving nodes, in the same order on each.
	ListNodes func() []model.Peer
	// GetRing is ring.Provider.Current.
	GetRing func() *ring.Ring
	// SendProbe sends a request that is answered at once. It does not block, and calls done exactly once.
	SendProbe func(target model.Peer, done func(err error))
	// RequestSpeed calls done with the result of Monitor.MeasureSpeed on target, unless that fails. It does not block.
	RequestSpeed func(target model.Peer, done func(speed float64))
	// SendClaims passes claims to Monitor.MergeClaims on target, unless that fails. It does not block. CanSendClaims
	// reports whether all nodes accept them.
	SendClaims    func(target model.Peer, claims []Claim)
	CanSendClaims func() bool
	// PublishReport is transport.Server.SetLoadReport.
	PublishReport func(report uint32)
	Logger        *slog.Logger
}

// Monitor compares a node's load with that of its peers. Each node judges only itself, so all callers agree. There are
// two verdicts:
//
//   - A busy node has more work than its peers. It leaves flushes to them, and with those the searches of the flushed objects. That
//     lowers its load, so it alternates, and ends up with the share of the work that it can do.
//   - An outlier is a slow machine: it gets little CPU time, or its link or disk is slow. It is unready, and gets
//     no work that can move. All nodes have the same list of them; see Claim.
//
// Work alone never makes an outlier, or a load balancer would move that work from node to node. The verdict rests on
// probes and on steal time instead, which also still show the cause after the work has left.
type Monitor struct {
	config MonitorConfig
	// outlierCause holds nil unless the node is an outlier, and congestionCause unless it is congested.
	outlierCause    atomic.Pointer[error]
	congestionCause atomic.Pointer[error]
	congestionCount atomic.Int64
	// meanSaturation, searchShare and stealRatio hold the bits of a float64.
	meanSaturation, searchShare, stealRatio atomic.Uint64
	neighborSpeed                           atomic.Pointer[float64]
	claims                                  claimSet

	// Only Run uses the remaining fields.
	load      Load
	roundTrip time.Duration
	// slowdown and neighborSlowdown are the mean inverses of the measured speeds.
	slowdown, neighborSlowdown float64
	// delayTime is when the node was last delayed while it was no outlier.
	delayTime  time.Time
	cpuTimes   CPUTimes
	verdict    verdict
	congestion congestion
	// gossipCount counts the renewals of claims that were sent.
	gossipCount int
}

// NewMonitor returns a monitor, and lets config.Table send probes.
func NewMonitor(config MonitorConfig) *Monitor {
	config.Table.mutex.Lock()
	defer config.Table.mutex.Unlock()
	config.Table.sendProbe = config.SendProbe
	return &Monitor{
		config: config, slowdown: 1, neighborSlowdown: 1, claims: claimSet{claims: map[model.Peer]Claim{}},
		congestion: congestion{backoff: wait.Backoff{Min: minCongestedTime, Max: maxCongestedTime}},
		verdict:    verdict{holdBackoff: wait.Backoff{Min: minOutlierTime, Max: maxOutlierTime}},
	}
}

// CheckOutlier returns the reason, if any, for which this node is an outlier. It is safe for concurrent use.
func (m *Monitor) CheckOutlier() error {
	if cause := m.outlierCause.Load(); cause != nil {
		return *cause
	}
	return nil
}

// IsBusy reports whether this node is busy or an outlier. It is safe for concurrent use.
func (m *Monitor) IsBusy() bool { return m.config.Table.GetLoad(m.config.Self).IsBusy }

// GetSaturation returns this node's Load.Saturation, and the part of it that searches take. It is safe for concurrent use.
func (m *Monitor) GetSaturation() (saturation, searchShare float64) {
	return m.config.Table.GetLoad(m.config.Self).Saturation, math.Float64frombits(m.searchShare.Load())
}

// GetPeerSaturation returns the median saturation of the other nodes. It is safe for concurrent use.
func (m *Monitor) GetPeerSaturation() float64 { return m.summarizePeers().median.Saturation }

// GetMeanSaturation is Load.Saturation over meanSmoothingTime. It is safe for concurrent use.
func (m *Monitor) GetMeanSaturation() float64 { return math.Float64frombits(m.meanSaturation.Load()) }

// addToAverage returns the exponential moving average after sample has held for elapsed.
func addToAverage[Value time.Duration | float64](average, sample Value, elapsed, timeConstant time.Duration) Value {
	return average + Value((1-math.Exp(-elapsed.Seconds()/timeConstant.Seconds()))*float64(sample-average))
}

// Run publishes the node's load until ctx ends.
func (m *Monitor) Run(ctx context.Context) error {
	previousTime := time.Now()
	previousBusyTime, previousSearchTime, _ := m.config.ReadUsage()
	checkTime := previousTime
	m.cpuTimes, m.verdict.holdEnd = m.config.ReadCPUTimes(), previousTime.Add(warmUpTime)
	for sequence := 0; ctx.Err() == nil; sequence++ {
		wakeUpTime := time.Now().Add(sampleInterval)
		wait.SleepUntil(ctx, wakeUpTime)
		busyTime, searchTime, queueDelay := m.config.ReadUsage()
		// Work outside the slots, such as that of the network, waits for a core as long as this goroutine has.
		queueDelay += min(max(time.Since(wakeUpTime), 0), maxWakeUpDelay)
		elapsed := time.Since(previousTime)
		saturation := (busyTime - previousBusyTime).Seconds() / elapsed.Seconds()
		m.load.Saturation = addToAverage(m.load.Saturation, saturation, elapsed, smoothingTime)
		m.load.QueueDelay = addToAverage(m.load.QueueDelay, queueDelay, elapsed, smoothingTime)
		m.meanSaturation.Store(math.Float64bits(addToAverage(m.GetMeanSaturation(), saturation, elapsed, meanSmoothingTime)))
		searchShare := (searchTime - previousSearchTime).Seconds() / elapsed.Seconds()
		m.searchShare.Store(math.Float64bits(addToAverage(math.Float64frombits(m.searchShare.Load()), searchShare, elapsed, smoothingTime)))
		previousTime, previousBusyTime, previousSearchTime = previousTime.Add(elapsed), busyTime, searchTime

		isReady := m.config.IsReady()
		if !isReady && m.verdict.cause == nil {
			m.verdict.holdEnd = time.Now().Add(warmUpTime)
		}
		peers := m.summarizePeers()
		m.load.IsBusy = peers.normalCount > 0 && m.load.Saturation >= minBusySaturation &&
			(m.load.Saturation > peers.median.Saturation+saturationMargin ||
				isFarAbove(m.load.QueueDelay, peers.median.QueueDelay))
		isCheckDue := time.Since(checkTime) >= checkInterval
		if isCheckDue {
			m.sampleStealTime(time.Since(checkTime))
			checkTime = time.Now()
			m.probeNeighbors()
			m.probeUnlistedOutliers(peers.outliers)
			m.updateCongestion(peers)
			m.updateVerdict(peers)
		}
		m.updateOutliers(isCheckDue)
		m.applyVerdict()
		m.load.IsBusy = m.load.IsBusy || m.load.IsOutlier || time.Now().Before(m.congestion.busyEnd)
		report := m.load.encodeReport(sequence)
		m.config.Table.RecordLoad(m.config.Self, report)
		if !isReady && !m.load.IsOutlier {
			report = 0 // A slow peer must not count this node among those that can take its clients.
		}
		m.config.PublishReport(report)
	}
	return nil
}

func isFarAbove(delay, median time.Duration) bool { return delay > delayFactor*median+delayMargin }

// getLowerMedian sorts values. It returns 0 if there are none.
func getLowerMedian[Value time.Duration | float64](values []Value) Value {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// peerSummary describes the reachable peers with a recent report. median and ioDelays are over the normalCount that are
// no outliers.
type peerSummary struct {
	median      Load
	normalCount int
	ioDelays    []time.Duration
	outliers    []model.Peer
}

func (m *Monitor) summarizePeers() (summary peerSummary) {
	var saturations []float64
	var queueDelays, ioDelays []time.Duration
	for target, load := range m.config.Table.listLoads(m.config.Self) {
		if load.IsOutlier {
			summary.outliers = append(summary.outliers, target)
		} else if m.config.Table.getReachability(target) != Unreachable {
			saturations = append(saturations, load.Saturation)
			queueDelays = append(queueDelays, load.QueueDelay)
			ioDelays = append(ioDelays, load.IODelay)
		}
	}
	summary.normalCount = len(saturations)
	summary.median = Load{Saturation: getLowerMedian(saturations), QueueDelay: getLowerMedian(queueDelays)}
	// This is the upper median. The lower one of two peers would be that of an idle WAL, which has no sync time.
	if slices.Sort(ioDelays); len(ioDelays) > 0 {
		summary.median.IODelay = ioDelays[len(ioDelays)/2]
	}
	summary.ioDelays = ioDelays
	return summary
}

// probeNeighbors takes the node's round trip from the previous probes, and starts new ones.
func (m *Monitor) probeNeighbors() {
	table := m.config.Table
	var roundTrips, waitTimes []time.Duration
	neighbors := m.config.ListNeighbors()
	if m.config.GetRing != nil && m.config.GetRing() != nil {
		m.updateZoneOutages(m.config.GetRing(), neighbors)
	}
	for _, neighbor := range neighbors {
		if table.getReachability(neighbor) != Unreachable {
			state := table.copyState(neighbor)
			roundTrips, waitTimes = append(roundTrips, state.roundTrip), append(waitTimes, state.getProbeWaitTime())
			table.startProbe(neighbor, 0)
		}
	}
	m.roundTrip = getLowerMedian(waitTimes)
	m.load.IODelay = max(m.roundTrip, m.config.GetSyncTime())
	table.ownRoundTrip.Store(int64(getLowerMedian(roundTrips)))
}
