package admission

import (
	"cmp"
	"math"
	"testing"
	"testing/synctest"
	"time"
)

// clusterModel is a cluster whose one large tenant offers BurstFactor times its baseline until burstEnd. Rates are in multiples of that
// baseline, and sizes in seconds of it.
type clusterModel struct {
	// capacity is the speed of a round. Each takes the whole backlog, and saturates the cluster.
	capacity float64
	// From stallStart, rounds wait for stallTime without using the CPU, and fail if isFailing is set.
	stallTime time.Duration
	isFailing bool
	// searchShare, unless it is 0, is what searches take beside a round. They also fill all other time.
	searchShare  float64
	hasIdlePeers bool
	// idleTime separates two rounds. The capacity is halved for the first slowTime.
	idleTime, slowTime time.Duration
}

const (
	modelBaselineBytes = 8 << 20
	stallStart         = time.Minute
	burstEnd           = 5 * time.Minute
)

// runBurst returns the mean admitted rate, and the largest backlog of the last minute.
func (c clusterModel) runBurst(backpressure *Backpressure) (meanRate, maxBacklog float64) {
	const smoothingSeconds, minRoundSize = 1.5, 2 * BurstFactor
	step := UpdateInterval.Seconds()
	var backlog, roundSize, remainingSize, admittedSize float64
	var load Load
	var roundTime time.Duration
	for now := time.Duration(0); now < burstEnd; now += UpdateInterval {
		rate, capacity := cmp.Or(backpressure.GetMaxMultiple("large"), BurstFactor), c.capacity
		if now < c.slowTime {
			capacity /= 2
		}
		backlog, admittedSize = backlog+rate*step, admittedSize+rate*step
		if now > burstEnd-time.Minute {
			maxBacklog = max(maxBacklog, backlog)
		}
		isStalled := now >= stallStart && now < stallStart+c.stallTime
		if roundSize == 0 && backlog >= minRoundSize && now > roundTime+c.idleTime {
			roundSize, remainingSize = backlog, backlog
		}
		writeShare := 0.5
		if roundSize > 0 && !isStalled {
			writeShare = 1 - c.searchShare
			if remainingSize -= capacity * step; remainingSize <= 0 {
				backlog, roundSize, roundTime = backlog-roundSize, 0, now
			}
		}
		weight := 1 - math.Exp(-step/smoothingSeconds)
		load.WriteShare += weight * (writeShare - load.WriteShare)
		load.Saturation += weight * (max(writeShare, math.Ceil(c.searchShare)) - load.Saturation)
		if !c.hasIdlePeers {
			load.PeerSaturation = load.Saturation
		}
		backlogs := map[string]Backlog{
			"large":   {UnpublishedBytes: int64(backlog * modelBaselineBytes), ReceivedBytes: int64(rate * step * modelBaselineBytes)},
			"current": {UnpublishedBytes: modelBaselineBytes, ReceivedBytes: modelBaselineBytes},
		}
		if isStalled && c.isFailing {
			backlogs = nil
		}
		time.Sleep(UpdateInterval)
		backpressure.Update(load, backlogs, 1)
	}
	return admittedSize / burstEnd.Seconds(), maxBacklog
}

func TestBackpressureAdmitsABurstThatFits(t *testing.T) {
	for name, cluster := range map[string]clusterModel{
		"a nearly full cluster":        {capacity: 12},
		"the catch-up after a pause":   {capacity: 12, stallTime: 20 * time.Second},
		"the catch-up after a kill":    {capacity: 12, stallTime: 3 * time.Second},
		"the catch-up after an outage": {capacity: 12, stallTime: time.Minute, isFailing: true},
		"a flood of searches":          {capacity: 8, searchShare: 0.4},
		"a slowdown at the start":      {capacity: 13, slowTime: 15 * time.Second},
		"one slow node":                {capacity: 8, hasIdlePeers: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			if rate, _ := cluster.runBurst(&Backpressure{}); rate != BurstFactor {
				t.Errorf("%s: %.2f times the baseline was admitted, expected %d", name, rate, BurstFactor)
			}
		})
	}
}

func TestBackpressureBoundsTheBacklogOfAnOverloadInSecondsOfWork(t *testing.T) {
	const maxWorkSeconds = 30
	for _, cluster := range []clusterModel{
		{capacity: BurstFactor / 1.1}, {capacity: BurstFactor / 1.5}, {capacity: BurstFactor / 3.0},
		{capacity: BurstFactor / 1.5, idleTime: 2 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			var backpressure Backpressure
			rate, backlog := cluster.runBurst(&backpressure)
			if rate < 0.8*cluster.capacity || backlog > maxWorkSeconds*cluster.capacity {
				t.Errorf("%+v: the rate is %.1f, and the largest backlog %.0f s of work", cluster, rate, backlog/cluster.capacity)
			}
			if backpressure.GetMaxMultiple("current") > 0 || backpressure.GetMaxMultiple("small") > 0 {
				t.Error("another tenant is limited")
			}
			backpressure.Update(Load{}, map[string]Backlog{"large": {UnpublishedBytes: minBacklogBytesPerCore}}, 1)
			if actual := backpressure.GetMaxMultiple("large"); actual > 0 {
				t.Errorf("%+v: a limit of %.1f outlasts the backlog", cluster, actual)
			}
		})
	}
}
