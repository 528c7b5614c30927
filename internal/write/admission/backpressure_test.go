package admission

import (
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
}

const (
	modelBaselineBytes = 8 << 20
	stallStart         = time.Minute
	burstEnd           = 5 * time.Minute
)

// runBurst returns the mean admitted rate and the largest backlog.
func (c clusterModel) runBurst(backpressure *Backpressure) (meanRate, maxBacklog float64) {
	const smoothingSeconds, minRoundSize = 1.5, 2 * BurstFactor
	step := UpdateInterval.Seconds()
	var backlog, roundSize, remainingSize, admittedSize float64
	load := Load{CoreCount: 1}
	for now := time.Duration(0); now < burstEnd; now += UpdateInterval {
		rate := float64(BurstFactor)
		for !backpressure.AdmitPush("large", rate) {
			rate *= 0.99
		}
		backlog, admittedSize = backlog+rate*step, admittedSize+rate*step
		maxBacklog = max(maxBacklog, backlog)
		isStalled := now >= stallStart && now < stallStart+c.stallTime
		if roundSize == 0 && backlog >= minRoundSize {
			roundSize, remainingSize = backlog, backlog
		}
		writeShare := 0.5
		if roundSize > 0 && !isStalled {
			writeShare = 1 - c.searchShare
			if remainingSize -= c.capacity * step; remainingSize <= 0 {
				backlog, roundSize = backlog-roundSize, 0
			}
		}
		weight := 1 - math.Exp(-step/smoothingSeconds)
		load.WriteShare += weight * (writeShare - load.WriteShare)
		load.Saturation += weight * (max(writeShare, math.Ceil(c.searchShare)) - load.Saturation)
		if !c.hasIdlePeers {
			load.PeerSaturation = load.Saturation
		}
		load.ReadBacklogs = func() map[string]int64 {
			if isStalled && c.isFailing {
				return nil
			}
			return map[string]int64{"large": int64(backlog * modelBaselineBytes), "current": modelBaselineBytes}
		}
		time.Sleep(UpdateInterval)
		backpressure.Update(load)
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
		"one slow node":                {capacity: 8, hasIdlePeers: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			if rate, _ := cluster.runBurst(&Backpressure{}); rate != BurstFactor {
				t.Errorf("%s: %.2f times the baseline was admitted, expected %d", name, rate, BurstFactor)
			}
		})
	}
}

func TestBackpressureBoundsTheBacklogOfAnOverloadAndEnds(t *testing.T) {
	for _, capacity := range []float64{BurstFactor / 1.5, BurstFactor / 3.0} {
		synctest.Test(t, func(t *testing.T) {
			var backpressure Backpressure
			rate, backlog := clusterModel{capacity: capacity}.runBurst(&backpressure)
			if rate < 0.7*capacity || backlog*modelBaselineBytes > 2.5*minRefusalBytesPerCore {
				t.Errorf("with a capacity of %.1f, the rate is %.1f and the largest backlog %.0f", capacity, rate, backlog)
			}
			if !backpressure.AdmitPush("large", 1) || !backpressure.AdmitPush("current", BurstFactor) || !backpressure.AdmitPush("small", BurstFactor) {
				t.Error("the baseline or another tenant is refused")
			}
			for range 20 * time.Second / UpdateInterval {
				time.Sleep(UpdateInterval)
				backpressure.Update(Load{Saturation: minSampledSaturation})
			}
			if len(backpressure.tenants) > 0 {
				t.Errorf("with a capacity of %.1f, a limit outlasts the overload", capacity)
			}
		})
	}
}
