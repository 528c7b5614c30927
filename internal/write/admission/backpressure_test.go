package admission

import (
	"cmp"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/require"
)

// clusterModel is a cluster whose one large tenant offers BurstFactor times its baseline until burstEnd. Rates are in multiples of that
// baseline, and sizes in seconds of it.
type clusterModel struct {
	// capacity is the speed of publishing. Each commit takes a slice of at least a second of the baseline, or with
	// commitsWholeBacklog the whole backlog.
	capacity            float64
	commitsWholeBacklog bool
	// From stallStart, publishing waits for stallTime without using the CPU.
	stallTime time.Duration
	// searchShare, unless it is 0, is what searches take beside publishing. They also fill all other time.
	searchShare  float64
	hasIdlePeers bool
	// The capacity is halved for the first slowTime, and returns to recoveredCapacity, if any, after stallStart.
	slowTime          time.Duration
	recoveredCapacity float64
}

const (
	modelBaselineBytes = 8 << 20
	stallStart         = time.Minute
	burstEnd           = 5 * time.Minute
	modelPeriod        = 30 * time.Second
)

// runBurst returns the mean admitted rate and the largest backlog of each modelPeriod.
func (c clusterModel) runBurst(backpressure *Backpressure) (rates, backlogs []float64) {
	const smoothingSeconds, minCommitSize = 1.5, 2 * BurstFactor
	step := UpdateInterval.Seconds()
	rates, backlogs = make([]float64, burstEnd/modelPeriod), make([]float64, burstEnd/modelPeriod)
	var backlog, commitSize, remainingSize float64
	var load Load
	for now := time.Duration(0); now < burstEnd; now += UpdateInterval {
		rate, capacity := min(cmp.Or(backpressure.GetMaxMultiple("large"), BurstFactor), BurstFactor), c.capacity
		if now < c.slowTime {
			capacity /= 2
		} else if now > stallStart {
			capacity = cmp.Or(c.recoveredCapacity, capacity)
		}
		backlog += rate * step
		rates[now/modelPeriod] += rate * step / modelPeriod.Seconds()
		backlogs[now/modelPeriod] = max(backlogs[now/modelPeriod], backlog)
		if commitSize == 0 && backlog >= minCommitSize {
			if commitSize = backlog; !c.commitsWholeBacklog {
				commitSize = capacity * step
			}
			remainingSize = commitSize
		}
		writeShare := 0.5
		if commitSize > 0 && (now < stallStart || now >= stallStart+c.stallTime) {
			writeShare = 1 - c.searchShare
			if remainingSize -= capacity * step; remainingSize <= 0 {
				backlog, commitSize = backlog-commitSize, 0
			}
		}
		weight := 1 - math.Exp(-step/smoothingSeconds)
		load.WriteShare += weight * (writeShare - load.WriteShare)
		load.Saturation += weight * (max(writeShare, math.Ceil(c.searchShare)) - load.Saturation)
		if !c.hasIdlePeers {
			load.PeerSaturation = load.Saturation
		}
		time.Sleep(UpdateInterval)
		backpressure.Update(load, map[string]Backlog{
			"large":   {int64(backlog * modelBaselineBytes), int64(rate * step * modelBaselineBytes), rate},
			"current": {modelBaselineBytes, modelBaselineBytes, 2},
		}, 1)
	}
	return rates, backlogs
}

func TestBackpressureAdmitsABurstThatFits(t *testing.T) {
	for name, cluster := range map[string]clusterModel{
		"a nearly full cluster":        {capacity: 12},
		"the catch-up after a pause":   {capacity: 12, stallTime: 20 * time.Second},
		"the catch-up after a kill":    {capacity: 12, stallTime: 3 * time.Second},
		"the catch-up after an outage": {capacity: 12, stallTime: time.Minute},
		"a minute of many searches":    {capacity: 8, searchShare: 0.4, recoveredCapacity: 12},
		"a slowdown at the start":      {capacity: 13, slowTime: 15 * time.Second},
		"a minute of one slow node":    {capacity: 8, hasIdlePeers: true, recoveredCapacity: 12},
	} {
		for _, cluster.commitsWholeBacklog = range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				if rates, _ := cluster.runBurst(&Backpressure{}); slices.Min(rates) < BurstFactor-1e-9 {
					t.Errorf("%s, %+v: the admitted multiples are %.2f, expected %d", name, cluster, rates, BurstFactor)
				}
			})
		}
	}
}

func TestBackpressureBoundsTheBacklogOfAnOverloadInSecondsOfWork(t *testing.T) {
	// The peak is what the cluster accepts before the limit starts, in seconds of the burst.
	const maxWorkSeconds, maxSaturatedPeakSeconds, maxPeakSeconds = 12, 10, 22
	for _, cluster := range []clusterModel{
		{capacity: BurstFactor / 1.1}, {capacity: BurstFactor / 1.5}, {capacity: BurstFactor / 3.0},
		{capacity: BurstFactor / 1.5, searchShare: 0.4}, {capacity: BurstFactor / 1.5, hasIdlePeers: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var backpressure Backpressure
			rates, backlogs := cluster.runBurst(&backpressure)
			peakSeconds := float64(maxSaturatedPeakSeconds)
			if cluster.hasIdlePeers || cluster.searchShare > 0 {
				peakSeconds = maxPeakSeconds
			}
			if slices.Min(rates) < 0.8*cluster.capacity || slices.Max(backlogs) > peakSeconds*BurstFactor ||
				backlogs[len(backlogs)-1] > maxWorkSeconds*cluster.capacity {
				t.Errorf("%+v: the admitted multiples are %.1f, and the backlogs %.0f", cluster, rates, backlogs)
			}
			if backpressure.GetMaxMultiple("current") > 0 || backpressure.GetMaxMultiple("small") > 0 {
				t.Error("another tenant is limited")
			}
			backpressure.Update(Load{}, map[string]Backlog{"large": {UnpublishedBytes: minBacklogBytesPerCore / 2}}, 1)
			require.Equal(t, 0, backpressure.GetMaxMultiple("large"))
		})
	}
}

func TestBackpressureBoundsABacklogWithRareCommits(t *testing.T) {
	const maxWorkSeconds = 30
	for _, loadFactor := range []float64{1.1, 1.5, 3} {
		synctest.Test(t, func(t *testing.T) {
			cluster := clusterModel{capacity: BurstFactor / loadFactor, commitsWholeBacklog: true}
			rates, backlogs := cluster.runBurst(&Backpressure{})
			var meanRate float64
			for _, rate := range rates {
				meanRate += rate / float64(len(rates))
			}
			if meanRate < 0.8*cluster.capacity ||
				slices.Max(backlogs[len(backlogs)-2:]) > maxWorkSeconds*cluster.capacity {
				t.Errorf("%+v: the admitted multiples are %.1f, and the backlogs %.0f", cluster, rates, backlogs)
			}
		})
	}
}

func TestFillingDiskLimitsABurstWhilePublishingIsStalled(t *testing.T) {
	for diskUsage, expected := range map[float64]float64{0.5: 0, 0.625: refillFactor / 2, 0.75: baselineRefillFactor} {
		var backpressure Backpressure
		backpressure.Update(Load{DiskUsage: diskUsage}, map[string]Backlog{"large": {UnpublishedBytes: 1 << 30}}, 1)
		require.Equal(t, expected, backpressure.GetMaxMultiple("large"))
	}
}
