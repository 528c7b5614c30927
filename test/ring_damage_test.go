package test

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/localcluster"
	"ringlog/internal/ring"
)

// damagedCluster is a cluster whose lines are partly compacted, partly flushed and partly only in the WAL.
type damagedCluster struct {
	testCluster
	load  sequenceLoad
	store bucket.Bucket
	// firstObjects holds the objects under ring/ as they were with three nodes.
	firstObjects map[string][]byte
}

func (c damagedCluster) visitObjects(t *testing.T, prefix string, visit func(key string) error) {
	t.Helper()
	requireNoError(t, c.store.List(t.Context(), prefix, func(info bucket.ObjectInfo) error { return visit(info.Key) }))
}

// startGrownCluster starts three nodes and adds a fourth, so that the first ring lacks some partitions.
func startGrownCluster(t *testing.T) damagedCluster {
	t.Helper()
	c := damagedCluster{testCluster: startCluster(t, localcluster.Config{NodeCount: 3}), firstObjects: map[string][]byte{}}
	c.load = newSequenceLoad(c.testCluster)
	var err error
	c.store, err = bucket.Open(bucket.Config{URL: c.BucketURL, CredentialsFile: c.CredentialsFile})
	requireNoError(t, err)
	c.visitObjects(t, "ring/", func(key string) (err error) {
		c.firstObjects[key], _, err = c.store.Get(t.Context(), key, "")
		return err
	})
	c.load.pushDuring(t, []int{0, 1, 2}, func() {})
	c.addNodes(t, 1)
	c.waitForStableRing(t, 4)
	c.compact(t, 0)
	c.load.pushDuring(t, []int{0, 1, 2}, func() { c.flush(t) })
	return c
}

// ringDamage deletes the objects under prefix, or restores their first versions.
type ringDamage struct {
	prefix     string
	isRollback bool
}

func (c damagedCluster) applyDamage(t *testing.T, damage ringDamage) {
	t.Helper()
	c.visitObjects(t, damage.prefix, func(key string) error {
		if damage.isRollback && c.firstObjects[key] != nil {
			return c.store.Put(t.Context(), key, c.firstObjects[key])
		}
		return c.store.Delete(t.Context(), key)
	})
}

func TestStartWaitsForTheRepairOfDamagedRingObjects(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		damage      ringDamage
		keepsDisks  bool
		expectedKey string
	}{
		"no-registrations": {ringDamage{prefix: "ring/nodes/"}, false, "ring/nodes/node-0"},
		"all-expired":      {ringDamage{prefix: "ring/"}, false, ring.Key},
		"old-ring":         {ringDamage{prefix: ring.Key, isRollback: true}, true, ring.Key},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startGrownCluster(t)
			if test.keepsDisks {
				for _, node := range c.Nodes {
					node.Kill()
				}
			} else {
				stopTogether(c.Nodes...)
				discardDisks(t, c.Nodes...)
			}
			c.applyDamage(t, test.damage)

			ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
			defer cancel()
			started := make(chan error, 1)
			go func() { started <- localcluster.StartProcesses(ctx, c.Nodes...) }()
			waitUntil(t, "a search fails and names "+test.expectedKey, func() bool {
				received, err := c.getClient(t, 0, "tenant-0").trySend(http.MethodGet, sequenceSearchPath, nil)
				return err == nil && strings.Contains(string(received.requireStatus(http.StatusServiceUnavailable).body), test.expectedKey)
			})
			repair := append([]string{"repair-ring"}, c.getBucketArguments()...)
			c.runAdmin(t, repair...).requireExit(1, test.expectedKey, "--confirm")
			c.runAdmin(t, append(repair, "--confirm")...).requireExit(0)
			requireNoError(t, <-started)
			c.load.waitForExactResults(t, 0)
			c.load.pushDuring(t, []int{0, 3}, func() {})
			c.load.waitForExactResults(t, 3)
		})
	}
}

func TestRunningClusterRepairsItsRingObjects(t *testing.T) {
	t.Parallel()
	for name, isRollback := range map[string]bool{"deleted": false, "old": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startGrownCluster(t)
			c.load.isStrict = true
			c.load.writers = c.load.writers[:1]
			c.load.pushDuring(t, []int{0, 3}, func() { c.applyDamage(t, ringDamage{prefix: "ring/", isRollback: isRollback}) })
			waitUntil(t, "all objects of the ring are intact", func() bool {
				recoveryState, err := ring.ReadRecoveryState(t.Context(), c.store, nil)
				requireNoError(t, err)
				return recoveryState.Ring != nil && recoveryState.Ring.GenerationFloor > 0 && len(recoveryState.Problems) == 0
			})
			stopTogether(c.Nodes...)
			discardDisks(t, c.Nodes...)
			restartProcesses(t, c.Nodes...)
			c.load.requireExactResults(t, 0, 3)
		})
	}
}

func TestRebuildingTheRingOfARunningClusterHidesNothing(t *testing.T) {
	t.Parallel()
	c := startGrownCluster(t)
	c.load.pushDuring(t, []int{0, 3}, func() {
		c.runAdmin(t, append([]string{"repair-ring", "--rebuild", "--confirm"}, c.getBucketArguments()...)...).requireExit(0)
		waitUntil(t, "the rebuilt ring is in use", func() bool { return c.getRing(t).GenerationFloor > 0 })
	})
	c.load.waitForExactResults(t, 0)
	c.load.waitForExactResults(t, 3)
}
