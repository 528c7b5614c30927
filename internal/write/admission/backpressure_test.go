package admission

import (
	"fmt"
	"maps"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/knownbug"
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
			if rate < 0.7*capacity || backlog > 15*BurstFactor {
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

func TestAdoptedLimitRefusesTheExcessOfALargeBacklogAndIsNotPassedOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var origin, adopter Backpressure
		clusterModel{capacity: BurstFactor / 3.0}.runBurst(&origin)
		runUpdates := func(backpressure *Backpressure, size int64, duration time.Duration) {
			for range duration / UpdateInterval {
				time.Sleep(UpdateInterval)
				// This node has too much spare CPU time to start a limit.
				backpressure.Update(Load{Saturation: 0.75, WriteShare: 0.75, CoreCount: 1, ReadBacklogs: func() map[string]int64 {
					return map[string]int64{"large": size, "current": modelBaselineBytes}
				}})
			}
		}
		runUpdates(&origin, maxOnsetBytesPerCore, UpdateInterval)
		if listed := origin.ListLargeBacklogs(1); !maps.Equal(listed, map[string]bool{"large": true}) {
			t.Errorf("the node that has started the limit lists %v", listed)
		}
		runUpdates(&adopter, maxOnsetBytesPerCore, time.Minute)
		if !adopter.AdmitPush("large", BurstFactor) {
			t.Error("a push is refused before AdoptLimit")
		}
		adopter.AdoptLimit("large")
		runUpdates(&adopter, maxOnsetBytesPerCore, time.Minute)
		if adopter.AdmitPush("large", 2) || !adopter.AdmitPush("large", 1) || !adopter.AdmitPush("current", BurstFactor) {
			t.Error("expected the refusal of only the excess of the large tenant")
		}
		if listed := adopter.ListLargeBacklogs(1); !maps.Equal(listed, map[string]bool{"large": false}) {
			t.Errorf("the node that has adopted the limit lists %v", listed)
		}
		runUpdates(&adopter, modelBaselineBytes, limitTimeout)
		if len(adopter.tenants) > 0 {
			t.Error("the adopted limit outlasts the backlog")
		}
	})
}

func TestLimitEndsOnceOnlyThePeaksOfRoundsExceedItsTarget(t *testing.T) {
	const roundSampleCount, bytesPerSample = 12, 50 << 20
	// The target is about 1000 MiB, and each round raises the backlog from troughBytes by 550 MiB.
	for troughBytes, expectsRefusals := range map[int64]bool{550 << 20: false, 900 << 20: true} {
		synctest.Test(t, func(t *testing.T) {
			var backpressure Backpressure
			// countRefusals runs roundCount rounds on a node that writes saturate.
			countRefusals := func(roundCount int) (count int) {
				for index := range roundCount * roundSampleCount {
					time.Sleep(UpdateInterval)
					backpressure.Update(Load{Saturation: 1, PeerSaturation: 1, WriteShare: 1, CoreCount: 1, ReadBacklogs: func() map[string]int64 {
						return map[string]int64{"large": troughBytes + int64(index%roundSampleCount)*bytesPerSample}
					}})
					if !backpressure.AdmitPush("large", BurstFactor) {
						count++
					}
				}
				return count
			}
			countRefusals(5)
			backpressure.AdoptLimit("large")
			if first, later := countRefusals(10), countRefusals(10); first == 0 || (later > 0) != expectsRefusals {
				t.Errorf("with troughBytes of %d MiB, %d pushes are refused in the first minute and %d in the second", troughBytes>>20, first, later)
			}
		})
	}
}

func TestBacklogThatAppearsAfterAPauseOrAnOutageStartsNoLimit(t *testing.T) {
	for name, isPaused := range map[string]bool{"a pause": true, "an outage": false} {
		synctest.Test(t, func(t *testing.T) {
			var backpressure Backpressure
			runUpdates := func(size int64, duration time.Duration) {
				for range duration / UpdateInterval {
					time.Sleep(UpdateInterval)
					backpressure.Update(Load{Saturation: 1, PeerSaturation: 1, WriteShare: 1, CoreCount: 1, ReadBacklogs: func() map[string]int64 {
						return map[string]int64{"large": size}
					}})
				}
			}
			runUpdates(minBacklogBytesPerCore, maxRoundInterval)
			if isPaused {
				time.Sleep(2 * maxUpdateGap)
				runUpdates(minBacklogBytesPerCore, time.Second)
			} else {
				runUpdates(0, 2*maxUpdateGap)
			}
			if runUpdates(maxOnsetBytesPerCore, time.Minute); !backpressure.AdmitPush("large", BurstFactor) {
				t.Errorf("the burst is refused after %s", name)
			}
		})
	}
}

func TestOverloadWithIdleIntervalsBetweenRoundsIsLimited(t *testing.T) {
	knownbug.Expect(t, "An overload with idle intervals is not limited", func() (err error) {
		synctest.Test(t, func(*testing.T) {
			const cycleSampleCount, idleSampleCount, bytesPerSample = 24, 6, 25 << 20
			var backpressure Backpressure
			var size int64
			for index := range 10 * cycleSampleCount {
				time.Sleep(UpdateInterval)
				saturation := 1.0
				if index%cycleSampleCount < idleSampleCount {
					saturation = 0.6
				}
				size += bytesPerSample
				backpressure.Update(Load{Saturation: saturation, PeerSaturation: saturation, WriteShare: saturation, CoreCount: 1,
					ReadBacklogs: func() map[string]int64 { return map[string]int64{"large": size} }})
				if !backpressure.AdmitPush("large", BurstFactor) {
					return
				}
			}
			err = fmt.Errorf("the backlog has grown to %d MiB without a refusal", size>>20)
		})
		return err
	})
}
