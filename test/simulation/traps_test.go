package simulation

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/ring"
)

// trap is a quiet cluster on which a test scripts one sequence of faults. a, b and c are the hosts of the replicas
// of partition, which is in the shard of tenant "a".
type trap struct {
	*world
	client    *client
	partition ring.Partition
	a, b, c   int
}

func newTrap(t *testing.T, nodeCount int) *trap {
	w := newWorld(1)
	t.Cleanup(w.stopTasks)
	w.startCluster(nodeCount)
	_, shard := w.readRing().Ring.GetWriteShard("a")
	p := shard[0]
	return &trap{w, w.newClient(0), p, getHost(p.Replicas[0]), getHost(p.Replicas[1]), getHost(p.Replicas[2])}
}

// testTrap checks that script causes no violation with its rule, and the expected violation without it.
func testTrap(t *testing.T, nodeCount int, expectedViolation string, script func(s *trap, isRuleRemoved bool)) {
	for _, isRuleRemoved := range []bool{false, true} {
		s := newTrap(t, nodeCount)
		script(s, isRuleRemoved)
		if !isRuleRemoved && s.violation != nil {
			t.Errorf("with the rule: %v", s.violation)
		}
		if isRuleRemoved && (s.violation == nil || !strings.Contains(s.violation.Error(), expectedViolation)) {
			t.Errorf("without the rule: violation = %v, expected %q", s.violation, expectedViolation)
		}
	}
}

// setDelays gives the messages of one kind an extra delay by destination host. Other kinds keep their delays.
func (s *trap) setDelays(kind messageKind, delays map[int]time.Duration) {
	previous := s.getExtraDelay
	s.getExtraDelay = func(messageKind messageKind, from, to int) time.Duration {
		if messageKind != kind && previous != nil {
			return previous(messageKind, from, to)
		} else if messageKind != kind {
			return 0
		}
		return delays[to]
	}
}

func (s *trap) restartOn(host int, d *disk) {
	s.killNode(host)
	s.disks[host] = d
	s.startNode(host)
}

func (s *trap) isReady(host int) bool {
	return s.nodes[host] != nil && s.nodes[host].getReplica(s.partition.ID).GetVote().IsReady
}

func (s *trap) waitUntilReady(host int) {
	s.require("the restarted replica is ready", s.runUntil(15*time.Second, func() bool { return s.isReady(host) }))
}

func (s *trap) write(c *client, p ring.Partition) {
	s.require("the write is acknowledged", s.runTask(c.process, time.Minute, func() bool { return c.writeEntry(s.addEntry("a"), p) }))
}

func (s *trap) query() {
	s.require("the query succeeds", s.runTask(s.client.process, time.Minute, func() bool { return s.client.runQuery("a", model.AllTime) }))
}

func (s *trap) editRing(edit func(*ring.State) error) {
	if _, err := ring.Update(context.Background(), s.bucket, edit); err != nil {
		s.fail("%v", err)
	}
}

// A replies for r, restarts empty, and catches up before r reaches a peer. Then C replies.
func TestT1ReplyOfRestartedReplicaDoesNotCount(t *testing.T) {
	testTrap(t, 3, "has 1 copies", func(s *trap, isRuleRemoved bool) {
		s.removedRules.seenGenerations = isRuleRemoved
		s.setDelays(appendMessage, map[int]time.Duration{s.b: dropped, s.c: 8 * time.Second})
		s.startTask(s.client.process, func() { s.client.writeEntry(s.addEntry("a"), s.partition) })
		s.runFor(100 * time.Millisecond)
		s.restartOn(s.a, newDisk())
		s.waitUntilReady(s.a)
		s.runFor(requestTimeout)
	})
}

// A manifest PUT applies, its reply is lost, and compaction replaces the object before the publisher reads back.
// Without the rule, the publisher takes the PUT for refused and adds the key again.
func TestT2LostReplyDoesNotAddDeletedObject(t *testing.T) {
	for _, putError := range []error{errBucketTimeout, bucket.ErrConditionFailed} {
		s := newTrap(t, 3)
		s.omitsSources, s.deletionDelay = true, 10*time.Second
		s.write(s.client, s.partition)
		compactor, putCount := s.nodes[s.b], 0
		s.interceptBucket = func(operation bucket.Operation, key string, apply func() error) error {
			err := apply()
			// The first conditional PUT creates the manifest, and the second commits.
			if operation != bucket.OperationPutIf || key != catalog.ManifestKey("a") {
				return err
			} else if putCount++; putCount != 2 {
				return err
			}
			s.startTask(compactor.process, func() { s.require("compaction succeeds", compactor.compactTenant("a") == nil) })
			s.sleep(2 * time.Second)
			return putError
		}
		r := s.nodes[s.a].getReplica(s.partition.ID)
		r.RequestFlush(func() { s.schedule(nil, 0, func() { r.RequestPublish(func() {}) }) })
		s.runFor(time.Minute)
		s.checkManifests(true)
		if s.violation != nil {
			t.Errorf("after %v: %v", putError, s.violation)
		}
	}
}

// A partition drains and leaves the read set, so no reply demands the manifest that holds its data.
func TestT3RingVersionInvalidatesCachedManifest(t *testing.T) {
	testTrap(t, 4, "a query misses", func(s *trap, isRuleRemoved bool) {
		s.removedRules.ringVersionMark = isRuleRemoved
		s.write(s.client, s.partition)
		s.interceptBucket = func(operation bucket.Operation, _ string, apply func() error) error {
			if operation == bucket.OperationPut {
				return errBucketTimeout
			}
			return apply()
		}
		s.editRing(func(state *ring.State) error { return state.RemoveNode(formatNodeID(s.a)) })
		s.runFor(10 * time.Second)
		for range 20 { // The reader comes to know the mark of every replica.
			s.query()
		}
		s.interceptBucket = nil
		s.require("the partition has drained", s.runUntil(30*time.Second, s.isStable))
		s.runFor(time.Second)
		s.query()
	})
}

// r is on B and C. The reader reads A. B restarts empty, A copies r, and B has caught up without r. The reader reads B.
func TestT4ReadRepeatsAfterCatchUp(t *testing.T) {
	testTrap(t, 3, "a query misses", func(s *trap, isRuleRemoved bool) {
		s.removedRules.caughtUpBeforeRead = isRuleRemoved
		s.partition = s.readRing().Ring.GetReadSet("a")[0]
		s.stopController(0) // A new ring version would also make the reader repeat.
		s.setDelays(appendMessage, map[int]time.Duration{s.a: dropped})
		s.write(s.client, s.partition)
		s.setDelays(listMessage, map[int]time.Duration{s.b: 9 * time.Second, s.c: dropped})
		s.getExtraDelay = dropFetchesFrom(s.b, s.getExtraDelay)
		s.schedule(nil, 100*time.Millisecond, func() { s.restartOn(s.b, newDisk()) })
		s.schedule(nil, 8*time.Second, func() {
			s.require("B has caught up", s.isReady(s.b))
			s.setDelays(listMessage, map[int]time.Duration{s.c: dropped})
		})
		s.query()
	})
}

func dropFetchesFrom(host int, next func(messageKind, int, int) time.Duration) func(messageKind, int, int) time.Duration {
	return func(kind messageKind, from, to int) time.Duration {
		if kind == fetchMessage && from == host {
			return dropped
		}
		return next(kind, from, to)
	}
}

// A and B learn of a placement, which becomes writable. A restarts and forgets it. A stale reader reads A and C.
func TestT5RestartedReplicaReadsRingFromBucket(t *testing.T) {
	testTrap(t, 3, "a query misses", func(s *trap, isRuleRemoved bool) {
		oldRing := s.readRing()
		s.cutCounts[s.c][bucketHost]++
		for host := 3; host < maxNodes; host++ {
			s.startNode(host)
		}
		s.require("a new placement is writable", s.runUntil(time.Minute, func() bool {
			return s.readRing().Ring.GetWritePlacement().Number > oldRing.Ring.GetWritePlacement().Number
		}))
		s.stopController(0)
		writer := s.newClient(1)
		_, shard := writer.stored.Ring.GetWriteShard("a")
		s.write(writer, shard[slices.IndexFunc(shard, func(p ring.Partition) bool { return p.ID >= oldRing.Ring.NextPartitionID })])

		if isRuleRemoved {
			s.removedRules.ringAtStart = oldRing
		}
		s.restartOn(s.a, s.disks[s.a])
		s.require("A has started", s.runUntil(time.Minute, func() bool { return s.nodes[s.a] != nil }))
		s.cutCounts[s.a][bucketHost]++
		s.waitUntilReady(s.a)
		s.setDelays(listMessage, map[int]time.Duration{s.b: dropped})
		s.schedule(nil, 5*time.Second, func() {
			clear(s.cutCounts[:])
			s.setDelays(listMessage, nil)
		})
		s.query()
	})
}

// A and C reply for r. A restarts on an older image of its disk while C is unreachable. If B has seen A's later WAL
// position, A waits for C. If not, nothing can detect the rollback, and r is hidden until C returns.
func TestT6RollbackWhilePeerIsUnreachable(t *testing.T) {
	for _, hasSeenPosition := range []bool{true, false} {
		s := newTrap(t, 3)
		image := s.disks[s.a].clone()
		s.setDelays(appendMessage, map[int]time.Duration{s.b: dropped})
		s.getExtraDelay = dropFetchesFrom(s.b, s.getExtraDelay)
		if !hasSeenPosition {
			s.setDelays(summaryMessage, map[int]time.Duration{s.b: dropped})
		}
		s.write(s.client, s.partition)
		s.runFor(time.Second)
		s.killNode(s.c)
		s.restartOn(s.a, image)
		s.getExtraDelay = nil
		s.runFor(30 * time.Second)
		if s.isReady(s.a) == hasSeenPosition {
			t.Errorf("hasSeenPosition = %v: A is ready = %v without C", hasSeenPosition, s.isReady(s.a))
		}

		s.startNode(s.c)
		s.waitUntilReady(s.c)
		s.waitUntilReady(s.a)
		s.runFor(5 * time.Second)
		s.violation = nil // Until now, the rollback has left one copy.
		s.setDelays(listMessage, map[int]time.Duration{s.c: dropped})
		if s.query(); s.violation != nil {
			t.Errorf("hasSeenPosition = %v: after C has returned: %v", hasSeenPosition, s.violation)
		}
	}
}

// A replies for r, and its copy is damaged. r reaches C long afterwards.
func TestDamagedRecordIsDroppedOnlyIfItCannotBeAcknowledged(t *testing.T) {
	s := newTrap(t, 3)
	s.setDelays(appendMessage, map[int]time.Duration{s.b: dropped, s.c: 8 * time.Second})
	s.getExtraDelay = dropFetchesFrom(s.b, dropFetchesFrom(s.c, s.getExtraDelay))
	s.startTask(s.client.process, func() { s.client.writeEntry(s.addEntry("a"), s.partition) })
	s.runFor(100 * time.Millisecond)
	s.disks[s.a].corruptRecord(s.disks[s.a].getPositions()[0])
	s.nodes[s.a].getReplica(s.partition.ID).RequestFlush(func() {})
	s.runFor(5 * time.Second)
	if count := s.nodes[s.a].getReplica(s.partition.ID).GetStatus().RecordCount; count != 0 {
		t.Errorf("A holds %d records, expected that it dropped the damaged one", count)
	}
	s.runFor(requestTimeout)
	if s.entries[0].isAcknowledged || s.violation != nil {
		t.Errorf("isAcknowledged = %v, violation = %v", s.entries[0].isAcknowledged, s.violation)
	}
}
