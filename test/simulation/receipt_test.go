package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/ring"
)

func newReceiptTrap(t *testing.T, nodeCount int) *trap {
	return newConfiguredTrap(t, nodeCount, func(w *world) { w.hasReceipts = true })
}

// stopBucket fails every request except those for tenant objects, which real nodes have in their disk caches.
func (s *trap) stopBucket() {
	s.interceptBucket = func(_ context.Context, _ bucket.Operation, key string, apply func() error) error {
		if strings.HasSuffix(key, ".data") {
			return apply()
		}
		return errTimeout
	}
}

func (s *trap) requireAnswer(c *client, tenant string) {
	s.checkError(s.runTask(c.process, 10*time.Second, func() error { return c.runQuery(tenant, trapRange) }))
}

func TestReceiptsLetAFirstQueryAnswerWithoutTheBucket(t *testing.T) {
	for _, largeRecordRate := range []float64{0, 1} {
		s := newConfiguredTrap(t, 3, func(w *world) {
			w.hasReceipts, w.usesSlices, w.largeRecordRate, w.policy.MinSliceAge = true, true, largeRecordRate, 500*time.Millisecond
		})
		for range 8 { // The manifest then has pages.
			s.publishEntry()
		}
		s.stopBucket()
		s.requireAnswer(s.client, "a")
		s.runFor(2 * catalog.ManifestTTL)
		s.requireAnswer(s.client, "a")
	}
}

// The reader and the holders of the copies have an older root than the one that an entry has left the replicas for.
func TestReceiptOrMarkInvalidatesOlderRoots(t *testing.T) {
	for _, test := range []struct{ dropsReceipts, restartsReplicas bool }{{}, {dropsReceipts: true}, {restartsReplicas: true}} {
		s := newReceiptTrap(t, 3)
		s.stopController()
		s.publishEntry()
		s.setDelay(controlMessage, func(int, int) time.Duration { return dropped })
		if test.dropsReceipts {
			s.setDelay(receiptMessage, func(int, int) time.Duration { return dropped })
		}
		for range 2 {
			s.learnMarks()
			s.publishEntry()
			for host := 0; test.restartsReplicas && host < model.ReplicaCount; host++ {
				s.restartOn(host, s.getDisk(host))
				s.waitUntilReady(host)
			}
			s.runQuery()
		}
	}
}

func TestReceiptsOfOneSurvivorProveNothing(t *testing.T) {
	s := newReceiptTrap(t, 3)
	s.stopController()
	s.dropFetchesFrom(s.a)
	s.setDelaysTo(appendMessage, map[int]time.Duration{s.a: dropped})
	s.writeEntry(s.client, s.partition)
	s.flushAndPublish(s.b)
	s.formPair()
	s.checkError(s.tryQueryOn(s.a))
}

// The reader's clock is slow, so the entry is still recent for it when the replicas have pruned the tenant.
func TestReceiptsThatArePrunedLeaveAMark(t *testing.T) {
	s := newReceiptTrap(t, 3)
	s.publishEntry()
	frozenTime := s.getTime()
	s.client.snapshots = s.client.newSnapshotReader(func() time.Time { return frozenTime })
	s.runFor(model.RecentWindow + time.Minute)
	s.checkError(s.runTask(s.client.process, time.Minute, func() error { return s.client.writeEntry(s.addEntry("b"), s.partition) }))
	s.flushAndPublish(s.a)
	s.runQuery()
}

func TestReceiptsSufficeOnlyForTenantsThatKeepTheirShards(t *testing.T) {
	s := newReceiptTrap(t, 6)
	s.writeEntry(s.client, s.partition)
	previous := s.readRing().Ring
	s.requireAnswer(s.client, "a")
	s.repeatTask(s.client.process, 50*time.Millisecond, func() { s.checkError(s.client.runQuery("a", trapRange)) })
	s.updateRing(func(state *ring.State) error { return state.RemoveNode(s.deployments[s.a].id) })
	s.runFor(time.Second)
	s.require("the partition has drained", s.runUntil(30*time.Second, s.isStable))
	s.runFor(time.Second)
	s.requireAnswer(s.client, "a")

	s.stopBucket()
	unchangedCount := 0
	for index := range 100 {
		if tenant := fmt.Sprint(index); slices.Equal(previous.GetReadSet(tenant), s.client.Current().GetReadSet(tenant)) {
			s.requireAnswer(s.client, tenant)
			unchangedCount++
		}
	}
	s.require("some tenants have kept their shards", unchangedCount > 0)
}
