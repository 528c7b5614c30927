package peer

import (
	"context"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/model"
)

// machine describes a simulated node. delay is added to each round trip to or from it.
type machine struct {
	saturation, speed, stealRatio float64
	queueDelay, syncTime, delay   time.Duration
	isUnready                     bool
}

var (
	normalMachine  = machine{saturation: 0.4, speed: 1, delay: time.Millisecond}
	starvedMachine = machine{saturation: 1, speed: 0.1, delay: 20 * time.Millisecond}
)

// monitorCluster runs monitors on a virtual clock. Each node probes those within two indexes of its own.
type monitorCluster struct {
	t        *testing.T
	peers    []model.Peer
	monitors []*Monitor

	mutex    sync.Mutex
	machines []machine
	reports  []uint32
	// isMixed disables claims. sentCount counts their messages.
	isMixed   bool
	sentCount int
}

func runMonitors(t *testing.T, nodeCount int, test func(*testing.T, *monitorCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &monitorCluster{t: t, machines: slices.Repeat([]machine{normalMachine}, nodeCount), reports: make([]uint32, nodeCount)}
		for index := range nodeCount {
			c.peers = append(c.peers, model.Peer{ID: model.NodeID(strconv.Itoa(index))})
			c.monitors = append(c.monitors, c.newMonitor(index))
		}
		for _, monitor := range c.monitors {
			go func() { _ = monitor.Run(t.Context()) }()
		}
		time.Sleep(warmUpTime + sampleInterval/2)
		test(t, c)
	})
}

func (c *monitorCluster) getState(index int) (machine, uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.machines[index], c.reports[index]
}

func (c *monitorCluster) setMachines(state machine, indexes ...int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, index := range indexes {
		c.machines[index] = state
	}
}

func (c *monitorCluster) newMonitor(index int) *Monitor {
	table := NewNodes(func(model.Peer) bool { return true })
	var busyTime time.Duration
	var cpuTimes CPUTimes
	return NewMonitor(MonitorConfig{
		Self: c.peers[index], Table: table, Logger: slog.New(slog.DiscardHandler),
		ReadUsage: func() (_, _, _ time.Duration) {
			self, _ := c.getState(index)
			busyTime += time.Duration(self.saturation * float64(sampleInterval))
			return busyTime, 0, self.queueDelay
		},
		MeasureSpeed: func() float64 {
			self, _ := c.getState(index)
			return self.speed
		},
		GetSyncTime: func() time.Duration {
			self, _ := c.getState(index)
			return self.syncTime
		},
		IsReady: func() bool {
			self, _ := c.getState(index)
			return !self.isUnready
		},
		ReadCPUTimes: func() CPUTimes {
			self, _ := c.getState(index)
			cpuTimes.Running += self.saturation * (1 - self.stealRatio)
			cpuTimes.Stolen += self.saturation * self.stealRatio
			cpuTimes.Idle += 1 - self.saturation
			return cpuTimes
		},
		ListNodes: func() []model.Peer { return c.peers },
		ListNeighbors: func() []model.Peer {
			return slices.Concat(c.peers[max(index-2, 0):index], c.peers[index+1:min(index+3, len(c.peers))])
		},
		CanSendClaims: func() bool {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			return !c.isMixed
		},
		SendClaims: func(target model.Peer, claims []Claim) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.sentCount++
			targetIndex := slices.Index(c.peers, target)
			if c.machines[index].delay+c.machines[targetIndex].delay < time.Second {
				c.monitors[targetIndex].MergeClaims(claims...)
			}
		},
		SendProbe: func(target model.Peer, done func(error)) {
			self, _ := c.getState(index)
			other, report := c.getState(slices.Index(c.peers, target))
			time.AfterFunc(self.delay+other.delay, func() {
				if report != 0 {
					table.RecordLoad(target, report)
				}
				done(nil)
			})
		},
		RequestSpeed: func(target model.Peer, done func(float64)) {
			done(c.monitors[slices.Index(c.peers, target)].MeasureSpeed())
		},
		PublishReport: func(report uint32) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.reports[index] = report
			// All nodes exchange other calls too, until one is an outlier.
			for otherIndex, other := range c.monitors {
				if report != 0 && report&outlierFlag == 0 && otherIndex != index &&
					c.machines[index].delay < time.Second {
					other.config.Table.RecordLoad(c.peers[index], report)
				}
			}
		},
	})
}

// listOutliers also requires that each node avoids exactly the outliers.
func (c *monitorCluster) listOutliers() (indexes []int) {
	c.t.Helper()
	for index, monitor := range c.monitors {
		isOutlier := monitor.CheckOutlier() != nil
		if isOutlier {
			indexes = append(indexes, index)
		}
		for _, other := range c.monitors {
			if condition := other.config.Table.GetCondition(c.peers[index]); (condition == Avoided) != isOutlier {
				c.t.Errorf("node %d has the condition %d on node %s, and isOutlier is %t", index, condition,
					other.config.Self.ID, isOutlier)
			}
		}
	}
	return indexes
}

func (c *monitorCluster) requireOutliersAfter(delay time.Duration, expected ...int) {
	c.t.Helper()
	time.Sleep(delay)
	if actual := c.listOutliers(); !slices.Equal(actual, expected) {
		c.t.Fatalf("after %s, the outliers are %v; expected %v", delay, actual, expected)
	}
}

func TestSlowMachineIsAnOutlierUntilItRecovers(t *testing.T) {
	for _, slow := range []machine{starvedMachine, {speed: 1, delay: 150 * time.Millisecond}, {speed: 1, syncTime: 150 * time.Millisecond}} {
		runMonitors(t, 3, func(_ *testing.T, c *monitorCluster) {
			c.setMachines(slow, 0)
			c.requireOutliersAfter(5*time.Second, 0)
			slow.saturation = 0 // Its work has left, but the cause has not.
			c.setMachines(slow, 0)
			c.requireOutliersAfter(2*minOutlierTime, 0)
			c.setMachines(normalMachine, 0)
			c.requireOutliersAfter(5 * time.Second)
		})
	}
}

func TestWorkMakesANodeBusyButNoOutlier(t *testing.T) {
	runMonitors(t, 3, func(t *testing.T, c *monitorCluster) {
		requireBusy := func(expected bool) {
			t.Helper()
			c.requireOutliersAfter(5 * time.Second)
			if load := c.monitors[1].config.Table.GetLoad(c.peers[0]); load.IsBusy != expected || load.Saturation < 0.9 {
				t.Fatalf("the load is %+v; expected a saturation of 1, and IsBusy %t", load, expected)
			}
		}
		c.setMachines(machine{saturation: 1, speed: 1}, 0)
		requireBusy(true)
		c.setMachines(machine{saturation: 1, speed: 1}, 1, 2)
		requireBusy(false)
		c.setMachines(machine{saturation: 1, speed: 1, queueDelay: time.Second}, 0)
		requireBusy(true)
	})
}

func TestOutliersAreBounded(t *testing.T) {
	runMonitors(t, 6, func(t *testing.T, c *monitorCluster) {
		c.setMachines(starvedMachine, 0, 1)
		time.Sleep(minOutlierTime)
		if outliers := c.listOutliers(); len(outliers) != 1 {
			t.Errorf("the outliers are %v; expected one of six nodes", outliers)
		} else {
			for range 60 {
				c.requireOutliersAfter(time.Second, outliers...)
			}
		}
	})
	runMonitors(t, 3, func(_ *testing.T, c *monitorCluster) {
		c.setMachines(starvedMachine, 0, 1, 2)
		c.requireOutliersAfter(minOutlierTime)
	})
	runMonitors(t, 2, func(_ *testing.T, c *monitorCluster) {
		c.setMachines(starvedMachine, 0)
		c.requireOutliersAfter(minOutlierTime)
	})
}

// The WAL of an idle or restarted node has no sync time.
func TestEquallySlowDisksBesideAnIdleOneMakeNoOutlier(t *testing.T) {
	runMonitors(t, 3, func(_ *testing.T, c *monitorCluster) {
		c.setMachines(machine{speed: 1, syncTime: 150 * time.Millisecond}, 0, 1)
		for range 4 * verdictCheckCount {
			c.requireOutliersAfter(checkInterval)
		}
	})
}

func TestOutlierNeedsTwoReadyPeers(t *testing.T) {
	runMonitors(t, 3, func(_ *testing.T, c *monitorCluster) {
		c.setMachines(starvedMachine, 0)
		c.requireOutliersAfter(5*time.Second, 0)
		c.setMachines(machine{speed: 1, isUnready: true}, 1)
		c.requireOutliersAfter(loadLifetime + (verdictCheckCount+2)*checkInterval)
		c.requireOutliersAfter(2 * minOutlierTime)
	})
}

// A catch-up loads the disk and the link, and a rolling update waits for the readiness that follows it.
func TestWarmUpBeginsWhenTheNodeIsReady(t *testing.T) {
	runMonitors(t, 3, func(_ *testing.T, c *monitorCluster) {
		slow := machine{speed: 1, syncTime: 150 * time.Millisecond, isUnready: true}
		c.setMachines(slow, 0)
		c.requireOutliersAfter(2 * warmUpTime)
		slow.isUnready = false
		c.setMachines(slow, 0)
		c.requireOutliersAfter(warmUpTime)
		c.requireOutliersAfter(5*time.Second, 0)
	})
}

func TestCallLeavesAPausedNodeButWaitsForALongTask(t *testing.T) {
	for delay, expectedIndex := range map[time.Duration]int{time.Millisecond: 0, time.Hour: 1} {
		runMonitors(t, 3, func(t *testing.T, c *monitorCluster) {
			c.setMachines(machine{speed: 1, delay: delay}, 0)
			start := time.Now()
			index, err := Call(t.Context(), c.monitors[2].config.Table, Request[model.Peer]{Targets: c.peers[:2]},
				func(ctx context.Context, index int) (int, error) {
					select {
					case <-time.After(time.Duration(1-index) * 3 * time.Second):
					case <-ctx.Done():
					}
					return index, ctx.Err()
				})
			if err != nil || index != expectedIndex || index == 1 && time.Since(start) > 400*time.Millisecond {
				t.Errorf("target %d answered after %s with the error %v; expected target %d", index, time.Since(start), err, expectedIndex)
			}
		})
	}
}
