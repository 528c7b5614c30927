package peer

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"time"
)

const (
	// minSpeed is the fraction of its neighbors' speed below which a node cannot answer in time, whatever work it gives
	// up.
	minSpeed = 0.2
	// A node below minDelayedSpeed times the speed of its neighbors is slow too, but only once its delays exceed delayFactor times
	// the median by slowDelayMargin. A push waits several times on each node, so the slowest 1% then approach 250 ms.
	minDelayedSpeed = 0.7
	slowDelayMargin = 15 * time.Millisecond
	// Such a node has recovered at minRecoveredSpeed times their speed.
	minRecoveredSpeed = 0.75
	// From maxStealRatio on, a node need not wait for delays. At the production load, the mean push of a node took 25
	// to 35 ms below that ratio, 180 ms at 0.6, and 1 s at 0.7.
	maxStealRatio = 0.4
	// One measurement of the speed can fit between two pauses, so the monitor averages them. A wrong return to work delays pushes, so
	// an outlier's average covers more of them.
	speedSmoothingTime        = 3 * time.Second
	outlierSpeedSmoothingTime = 15 * time.Second
	// A measurement of the speed delays other work, so it needs a reason.
	minProbedSaturation = 0.75
	// maxWakeUpDelay keeps one long pause from counting as a lasting delay.
	maxWakeUpDelay = 250 * time.Millisecond
)

// checkSpeed returns an error if the node gets too little CPU time.
func (m *Monitor) checkSpeed(median Load) error {
	isDelayed := m.load.QueueDelay+m.roundTrip > delayFactor*(median.QueueDelay+median.IODelay)+slowDelayMargin ||
		m.GetStealRatio() >= maxStealRatio
	isSlowAlready := m.verdict.cause != nil
	speed, neighborSpeed, smoothingTime := 1.0, 1.0, speedSmoothingTime
	if isDelayed || isSlowAlready || m.load.IsBusy && m.load.Saturation >= minProbedSaturation {
		speed, neighborSpeed = m.MeasureSpeed(), m.sampleNeighborSpeed()
	}
	if isSlowAlready {
		smoothingTime = outlierSpeedSmoothingTime
	}
	m.slowdown = addToAverage(m.slowdown, 1/max(speed, minSpeed), checkInterval, smoothingTime)
	m.neighborSlowdown = addToAverage(m.neighborSlowdown, 1/max(neighborSpeed, minSpeed), checkInterval, smoothingTime)
	relativeSpeed := m.neighborSlowdown / m.slowdown
	if isDelayed && speed >= minSpeed && !isSlowAlready {
		m.delayTime = time.Now()
	}
	// The delays of an outlier end when its work has left. It takes work again after maxOutlierTime, in case the load has fallen.
	isStillSlow := isSlowAlready && time.Since(m.delayTime) < maxOutlierTime && relativeSpeed < minRecoveredSpeed
	isSlow := isDelayed && relativeSpeed < minDelayedSpeed
	if speed < minSpeed*neighborSpeed || isSlowAlready && speed < minSpeed || isSlow || isStillSlow {
		return fmt.Errorf("a task gets only %.0f%% of the time of a core", 100*min(speed, 1/m.slowdown))
	}
	return nil
}

// MeasureSpeed returns the fraction of a core's time that a task gets. It is safe for concurrent use.
func (m *Monitor) MeasureSpeed() float64 {
	grantedRatio := 1 - m.GetStealRatio()
	if grantedRatio < minRecoveredSpeed {
		// A computation of a few milliseconds would mostly fit between two pauses, or else lie in one.
		return grantedRatio
	}
	return min(grantedRatio, m.config.MeasureSpeed())
}

// sampleNeighborSpeed asks a random neighbor for its speed, and returns the last reply of any, or 1 before the first.
func (m *Monitor) sampleNeighborSpeed() float64 {
	if neighbors := m.config.ListNeighbors(); len(neighbors) > 0 && m.config.RequestSpeed != nil {
		if target := neighbors[rand.IntN(len(neighbors))]; m.config.Table.GetCondition(target) < Avoided {
			m.config.RequestSpeed(target, func(speed float64) { m.neighborSpeed.Store(&speed) })
		}
	}
	return *cmp.Or(m.neighborSpeed.Load(), new(1.0))
}
