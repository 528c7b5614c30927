package sched

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// runWithScheduler runs test on a virtual clock, where sleeping in a slot stands for computing.
func runWithScheduler(t *testing.T, slotCount int, test func(*testing.T, *Scheduler)) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := New(slotCount)
		scheduler.getProcessorCount = func() int { return slotCount }
		scheduler.pollNetwork = func() {}
		test(t, scheduler)
	})
}

// measureShares runs one endless task for each request, and returns the part of duration for which each held a slot.
func measureShares(ctx context.Context, scheduler *Scheduler, duration time.Duration, requests ...Request) []float64 {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	shares := make([]float64, len(requests))
	var tasks sync.WaitGroup
	for index, request := range requests {
		tasks.Go(func() {
			_ = scheduler.Run(ctx, request, func(checkpoint func() error) error {
				for checkpoint() == nil {
					time.Sleep(timeSlice)
					shares[index] += timeSlice.Seconds() / duration.Seconds()
				}
				return nil
			})
		})
	}
	tasks.Wait()
	return shares
}

// A search waits for its slowest task, and in a burst some node of it is always in a round.
func TestSearchPrecedesARoundAndThenYieldsToIt(t *testing.T) {
	for duration, expected := range map[time.Duration]float64{55 * time.Millisecond: 1, 600 * time.Millisecond: 0.22} {
		runWithScheduler(t, 1, func(t *testing.T, scheduler *Scheduler) {
			// Time without competition must not use up the burst.
			measureShares(t.Context(), scheduler, maxSearchTime/2, Request{Class: Search})
			shares := measureShares(t.Context(), scheduler, duration, Request{Class: Round}, Request{Class: Search})
			if math.Abs(shares[1]-expected) > 0.03 {
				t.Errorf("in %s: expected a share of %.2f, actual %.2f", duration, expected, shares[1])
			}
		})
	}
}

func TestSearchPrecedesRoundsForAsLongOnManyCores(t *testing.T) {
	const slotCount = 6
	runWithScheduler(t, slotCount, func(t *testing.T, scheduler *Scheduler) {
		requests := append(slices.Repeat([]Request{{Class: Round}}, slotCount), slices.Repeat([]Request{{Class: Search}}, slotCount)...)
		measureShares(t.Context(), scheduler, maxSearchTime/2, Request{Class: Search})
		if shares := measureShares(t.Context(), scheduler, 50*time.Millisecond, requests...); slices.Min(shares[slotCount:]) < 0.9 {
			t.Errorf("the searches have the shares %.2f of a core; expected all of it", shares[slotCount:])
		}
	})
}

func TestNarrowSearchDoesNotWaitForItsTenantsSearchesOnAFullNode(t *testing.T) {
	runWithScheduler(t, 1, func(t *testing.T, scheduler *Scheduler) {
		const duration = 4 * time.Second
		var tasks sync.WaitGroup
		tasks.Go(func() {
			requests := slices.Repeat([]Request{{Class: Search, Priority: math.MinInt32}}, 100)
			measureShares(t.Context(), scheduler, duration, append(requests, Request{Class: Round}, Request{Class: HeavyPush})...)
		})
		time.Sleep(duration / 2)
		if share := measureShares(t.Context(), scheduler, 2*maxNarrowTime, Request{Class: Narrow})[0]; share < 0.45 {
			t.Errorf("the narrow search had %.2f of the first %s; expected half", share, 2*maxNarrowTime)
		}
		tasks.Wait()
	})
}

func TestLongScansOfABacklogLeaveMostSlotsIdle(t *testing.T) {
	const slotCount = 8
	runWithScheduler(t, slotCount, func(t *testing.T, scheduler *Scheduler) {
		requests := slices.Repeat([]Request{{Class: Search, Tenant: "large", ScansBacklog: true}}, 2*slotCount)
		shares := measureShares(t.Context(), scheduler, 25*time.Second, append(requests, Request{Class: Search, Tenant: "large"})...)
		var backlogSlots float64
		for _, share := range shares[:len(requests)] {
			backlogSlots += share
		}
		if otherShare := shares[len(requests)]; backlogSlots < 2 || backlogSlots > 2.2 || otherShare < 0.95 {
			t.Errorf("the scans of the backlog had %.2f slots, and another search %.2f; expected 2 and 1", backlogSlots, otherShare)
		}
	})
}

func TestShortSearchOvertakesTheLongOnesOfItsTenant(t *testing.T) {
	runWithScheduler(t, 1, func(t *testing.T, scheduler *Scheduler) {
		newSearch := func() Request { return Request{Class: Search, Priority: time.Now().UnixNano()} }
		time.AfterFunc(100*time.Millisecond, func() {
			if actual := measureShares(t.Context(), scheduler, 10*time.Millisecond, newSearch()); actual[0] < 0.85 {
				t.Errorf("expected the whole core, actual %.2f", actual[0])
			}
		})
		measureShares(t.Context(), scheduler, time.Second, newSearch(), newSearch(), newSearch(), newSearch())
	})
}

func TestShares(t *testing.T) {
	for name, test := range map[string]struct {
		slotCount int
		pollTime  time.Duration
		requests  []Request
		expected  []float64
	}{
		"one scan uses all idle cores": {2, 0, []Request{{Class: Scan}, {Class: Scan}}, []float64{1, 1}},
		"classes share by weight": {
			1, 0, []Request{{Class: HeavyPush}, {Class: Round}, {Class: Flush}, {Class: Publish}, {Class: Compaction}},
			[]float64{0.4, 0.26, 0.26, 0.056, 0.024},
		},
		"a flush has the weight of an absent round": {1, 0, []Request{{Class: HeavyPush}, {Class: Flush}}, []float64{0.435, 0.565}},
		"a long push continues as a heavy one": {
			1, 0, []Request{{Class: Push}, {Class: Round}}, []float64{0.435, 0.565},
		},
		"tenants share equally, and serve their lowest priority first": {
			1, 0, []Request{{Scan, "a", 2, false}, {Scan, "a", 1, false}, {Scan, "a", 3, false}, {Scan, "b", 9, false}}, []float64{0, 0.5, 0, 0.5},
		},
		"goroutines without a slot have a weight too": {1, 8 * time.Millisecond, []Request{{Class: Flush}}, []float64{0.5}},
	} {
		runWithScheduler(t, test.slotCount, func(t *testing.T, scheduler *Scheduler) {
			scheduler.pollNetwork = func() { time.Sleep(test.pollTime) }
			// Time without competition must not count later.
			measureShares(t.Context(), scheduler, 5*time.Second, test.requests[0])
			for index, actual := range measureShares(t.Context(), scheduler, time.Minute, test.requests...) {
				if math.Abs(actual-test.expected[index]) > 0.008 {
					t.Errorf("%s: task %d: expected a share of %.2f, actual %.2f", name, index, test.expected[index], actual)
				}
			}
		})
	}
}

func TestBurstOfPushesPrecedesOtherClasses(t *testing.T) {
	runWithScheduler(t, 1, func(t *testing.T, scheduler *Scheduler) {
		time.AfterFunc(time.Second, func() {
			if actual := measureShares(t.Context(), scheduler, 200*time.Millisecond, Request{Class: Push}); actual[0] < 0.98 {
				t.Errorf("expected the whole core, actual %.2f", actual[0])
			}
		})
		measureShares(t.Context(), scheduler, 2*time.Second, Request{Class: Round}, Request{Class: Search})
	})
}

// On a machine that lacks CPU time, pushes can need over half of the slots.
func TestShortPushesGetMostOfASaturatedNode(t *testing.T) {
	runWithScheduler(t, 1, func(t *testing.T, scheduler *Scheduler) {
		ctx, cancel := context.WithCancel(t.Context())
		var clients sync.WaitGroup
		for range 3 {
			clients.Go(func() {
				for scheduler.Run(ctx, Request{Class: Push}, func(func() error) error { time.Sleep(timeSlice); return nil }) == nil {
				}
			})
		}
		shares := measureShares(ctx, scheduler, 30*time.Second, Request{Class: Round}, Request{Class: Flush}, Request{Class: HeavyPush})
		cancel()
		clients.Wait()
		if actual := shares[0] + shares[1] + shares[2]; actual > 0.25 || min(shares[0], shares[1], shares[2]) < 0.05 {
			t.Errorf("the other classes have the shares %.2f; expected at most 0.25 together, and at least 0.05 each", shares)
		}
	})
}

func TestLongSearchContinuesAsScan(t *testing.T) {
	runWithScheduler(t, 1, func(t *testing.T, scheduler *Scheduler) {
		measureShares(t.Context(), scheduler, 3*maxSearchTime, Request{Class: Search})
		if actual := readClass(scheduler, Scan, func(state *classState) time.Duration { return state.slotTime }); actual < maxSearchTime {
			t.Errorf("expected %s in class scan, actual %s", 2*maxSearchTime, actual)
		}
	})
}

func TestQueueDelayShowsOnlyTheTenantWithABacklog(t *testing.T) {
	runWithScheduler(t, 1, func(t *testing.T, scheduler *Scheduler) {
		time.AfterFunc(time.Second, func() {
			busy, quiet := scheduler.GetTenantQueueDelay(Scan, "busy"), scheduler.GetTenantQueueDelay(Scan, "quiet")
			if busy < 400*time.Millisecond || quiet > timeSlice || scheduler.GetQueueDelay(Scan) < busy/2 || scheduler.GetQueueDelay(Push) != 0 {
				t.Errorf("expected a delay for only the busy tenant, actual %s and %s", busy, quiet)
			}
		})
		measureShares(t.Context(), scheduler, 2*time.Second, Request{Scan, "busy", 0, false}, Request{Scan, "busy", 0, false}, Request{Scan, "quiet", 0, false})
	})
}

func TestPauseIsNeitherUsageNorDelay(t *testing.T) {
	runWithScheduler(t, 1, func(t *testing.T, scheduler *Scheduler) {
		slot, _ := scheduler.Acquire(t.Context(), Request{Class: Search})
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			if _, err := scheduler.Acquire(ctx, Request{Class: Search}); !errors.Is(err, context.Canceled) {
				t.Errorf("expected a canceled wait, actual %v", err)
			}
		}()
		time.Sleep(35 * time.Second)
		delay := scheduler.GetQueueDelay(Search)
		cancel()
		synctest.Wait()
		slot.Release()
		if delay > maxClockStep || slot.computeTime > maxClockStep {
			t.Errorf("expected at most %s, actual delay %s and usage %s", maxClockStep, delay, slot.computeTime)
		}
	})
}

func TestHolderWithoutCheckpointsDelaysOnlyItsTenant(t *testing.T) {
	runWithScheduler(t, 1, func(t *testing.T, scheduler *Scheduler) {
		slot, _ := scheduler.Acquire(t.Context(), Request{Scan, "stuck", 0, false})
		if actual := measureShares(t.Context(), scheduler, time.Second, Request{Scan, "stuck", 0, false}, Request{Scan, "other", 0, false}); actual[0] > 0 || actual[1] < 0.95 {
			t.Errorf("expected the shares 0 and 1, actual %v", actual)
		}
		slot.Release()
		if actual := measureShares(t.Context(), scheduler, time.Second, Request{Class: Push}, Request{Class: Scan}); actual[0]+actual[1] > 1.01 {
			t.Errorf("expected one slot again, actual shares %v", actual)
		}
	})
}

func TestRunBlockingLeavesTheSlotToOthers(t *testing.T) {
	runWithScheduler(t, 1, func(t *testing.T, scheduler *Scheduler) {
		slot, _ := scheduler.Acquire(t.Context(), Request{})
		err := slot.RunBlocking(t.Context(), func() error {
			return scheduler.Run(t.Context(), Request{}, func(func() error) error { return errors.ErrUnsupported })
		})
		if !errors.Is(err, errors.ErrUnsupported) || slot.tenant == nil {
			t.Errorf("expected the operation's error and a held slot, actual %v", err)
		}
	})
}

func TestProcessorCountGrowsAtOnceAndShrinksAfterAPeriod(t *testing.T) {
	start := time.Now()
	policy := processorPolicy{maxCount: 12, count: minProcessors, periodStart: start}
	for second, step := range []struct{ demand, expected int }{{1, 4}, {50, 8}, {50, 12}, {5, 12}, {1, 12}, {6, 12}, {1, 6}} {
		policy.observeDemand(start.Add(time.Duration(second)*time.Second), step.demand)
		if policy.count != step.expected {
			t.Errorf("second %d: expected %d processors, actual %d", second, step.expected, policy.count)
		}
	}
}

func TestUsageCountsOnlyUrgentWork(t *testing.T) {
	runWithScheduler(t, 2, func(t *testing.T, scheduler *Scheduler) {
		measureShares(t.Context(), scheduler, time.Second, Request{Class: Round}, Request{Class: Scan}, Request{Class: Compaction})
		time.Sleep(time.Second)
		measureShares(t.Context(), scheduler, time.Second, Request{Class: Round}, Request{Class: Flush}, Request{Class: Push})
		if busyTime, _, _ := scheduler.ReadUsage(); (busyTime-1500*time.Millisecond).Abs() > 5*timeSlice || scheduler.urgentCount != 0 {
			t.Errorf("the busy time is %s, with %d urgent tasks left; expected 1.5s and none", busyTime, scheduler.urgentCount)
		}
	})
}
