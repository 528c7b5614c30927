package propagation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/require"
	"ringlog/internal/version"
	"ringlog/internal/wait"
)

// measureDuration requires that run succeeds.
func measureDuration(t *testing.T, run func() error) time.Duration {
	t.Helper()
	start := time.Now()
	requireNoError(t, run())
	return time.Since(start)
}

// startTwoPartitions returns seven processes with leases. The partitions have the first six.
func startTwoPartitions(t *testing.T, seed uint64) (*testCluster, []*testProcess) {
	c, processes := startCluster(t, 7, seed)
	c.addPlacement([]int{0, 1, 2}, []int{3, 4, 5})
	refreshRings(t, processes...)
	require.Equal(t, true, c.retirePlacement(processes))
	refreshRings(t, processes...)
	return c, processes
}

func TestNoRequestWaitsWhileSettingsChangeBesideASlowNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, processes := startTwoPartitions(t, 1)
		c.setFault(fault{delay: 400 * time.Millisecond}, processes[1])
		for range 20 {
			requireNoError(t, processes[0].changeSettings())
			for _, p := range processes {
				require.Equal(t, 0, measureDuration(t, p.serveRequest))
			}
			time.Sleep(300 * time.Millisecond)
		}
	})
}

func TestChangeWaitsOnlyForTheLeaseOfAnUnreachableNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, processes := startTwoPartitions(t, 1)
		requireFastChange := func() {
			if duration := measureDuration(t, processes[0].changeSettings); duration > 200*time.Millisecond {
				t.Fatalf("a change took %v, expected at most 200ms", duration)
			}
		}
		requireFastChange()
		c.setFault(isolation, processes[6])
		if duration := measureDuration(t, processes[0].changeSettings); duration > maxLeaseLifetime+100*time.Millisecond {
			t.Errorf("a change took %v, expected at most the lease's lifetime of %v", duration, maxLeaseLifetime)
		}
		requireUnavailable(t, processes[6].serveRequest(), "neither a quorum")
		requireFastChange()
	})
}

func TestNodeTakesNoLeaseBeforeItsClusterVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, processes := startCluster(t, 3, 1)
		processes[0].kill()
		c.versions = version.NewGate(version.Supported)
		p := c.startProcess(processes[0].peer, 2)
		time.Sleep(time.Minute)
		require.Equal(t, 0, p.voteRequestCount.Load())
		c.versions.RaiseVersion(leaseFeature.Version)
		time.Sleep(time.Minute)
		require.Equal(t, 0, measureDuration(t, p.serveRequest))
	})
}

func TestConfirmedChangeHoldsAfterTheVotersOfALeaseRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, processes := startTwoPartitions(t, 1)
		c.setFault(isolation, processes[0])
		time.Sleep(2 * maxLeaseLifetime) // Node 0 has no lease, and is no voter.
		c.setFault(fault{}, processes[0])
		c.setFault(isolation, processes[6])
		for _, p := range processes[1:6] {
			p.kill()
			c.startProcess(p.peer, 2)
		}
		requireNoError(t, processes[0].changeSettings())
		requireUnavailable(t, processes[6].serveRequest(), "neither a quorum")
	})
}

// Another process with the same address answers for the holder, as after the move of a paused machine's address.
func TestConfirmedChangeHoldsOnALeaseHolderWithASuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, processes := startTwoPartitions(t, 1)
		c.withLock(func() { processes[6].resumeTime = time.Now().Add(time.Second) })
		c.startProcess(processes[6].peer, 2)
		requireNoError(t, processes[0].changeSettings())
		requireNoError(t, processes[6].serveRequest())
	})
}

func TestConfirmedChangeHoldsAfterThePartitionOfALeaseIsRetired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, processes := startTwoPartitions(t, 1)
		c.setFault(isolation, processes[3:6]...)
		time.Sleep(2 * maxLeaseLifetime) // The isolated nodes are now each other's voters.
		c.addPlacement([]int{0, 1, 2})
		for _, p := range processes {
			p.Set(c.storedRing)
		}
		require.Equal(t, true, c.retirePlacement(processes))
		requireNoError(t, processes[0].changeSettings())
		requireUnavailable(t, processes[3].serveRequest(), "neither a quorum")
	})
}

func TestConfirmedChangeHoldsOnALeaseFromBeforeASurvivorWasRequired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, processes := startCluster(t, 3, 1)
		c.setFault(isolation, processes[1:]...)
		time.Sleep(2 * maxLeaseLifetime)
		c.withLock(func() { c.survivorID = processes[0].peer.ID })
		requireNoError(t, processes[0].changeSettings())
		requireUnavailable(t, processes[1].serveRequest(), "neither a quorum")
	})
}

// Each run pauses one process at one step of a change and of the concurrent renewals. A step is the departure or the arrival of a
// message. All processes serve requests throughout, and the paused one may be isolated when it resumes.
func TestConfirmedChangeHoldsWithAPauseAtEachStep(t *testing.T) {
	const stepCount = 240
	for step := range stepCount {
		t.Run(fmt.Sprint("step ", step), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				if actual := runPauseAtStep(t, step); actual < step {
					t.Errorf("the run had %d steps, expected at least %d", actual, step)
				}
			})
		})
	}
}

func runPauseAtStep(t *testing.T, pauseStep int) (stepCount int) {
	random := rand.New(rand.NewPCG(uint64(pauseStep), 2))
	c, processes := startTwoPartitions(t, uint64(pauseStep))
	time.Sleep(time.Duration(random.Int64N(int64(leaseRenewalInterval))))
	pauseDuration, isIsolated := time.Duration(random.Int64N(int64(2*leaseDuration))), random.IntN(2) == 0
	c.withLock(func() {
		c.observeStep = func(p *testProcess) {
			if stepCount++; stepCount == pauseStep+1 {
				if p.resumeTime = time.Now().Add(pauseDuration); isIsolated {
					c.faults[p.peer.ID] = isolation
				}
			}
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), 3*leaseDuration)
	defer cancel()
	var clients sync.WaitGroup
	for _, p := range processes {
		clients.Go(func() {
			for wait.Sleep(ctx, 20*time.Millisecond) {
				_ = p.serveRequest() // It fails the test if it misses a confirmed change.
			}
		})
	}
	for range 2 {
		if err := processes[random.IntN(len(processes))].changeSettings(); err != nil && !isIsolated {
			t.Errorf("a pause of %v has failed a change: %v", pauseDuration, err)
		}
	}
	clients.Wait()
	c.withLock(func() { c.observeStep = nil })
	return stepCount
}
