package simulation

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/ring"
)

// Each test here scripts a counterexample of test/traps.md. scripts/check-mutations shows that it fails without its
// rule.

// trapRange starts late enough that a query reads the manifest only if a watermark demands it.
var trapRange = model.TimeRange{Min: epoch.UnixNano(), Max: model.AllTime.Max}

// trap is a quiet cluster on which a test scripts one sequence of faults. a, b and c are the hosts of the replicas
// of partition, which is in the shard of tenant "a".
type trap struct {
	*world
	client    *client
	partition ring.Partition
	a, b, c   int
}

// newTrap returns a cluster whose violation fails the test.
func newTrap(t *testing.T, nodeCount int) *trap {
	return newConfiguredTrap(t, nodeCount, func(*world) {})
}

// newConfiguredTrap is newTrap, and calls configure before the nodes start.
func newConfiguredTrap(t *testing.T, nodeCount int, configure func(*world)) *trap {
	return newSeededTrap(t, 1, nodeCount, configure)
}

func newSeededTrap(t *testing.T, seed uint64, nodeCount int, configure func(*world)) *trap {
	w := newWorld(seed)
	configure(w)
	t.Cleanup(func() {
		w.stopTasks()
		if w.violation != nil {
			t.Error(w.violation)
		}
	})
	w.startCluster(nodeCount)
	p := w.readRing().Ring.GetReadSet("a")[0]
	getHost := func(rank int) int { return w.getDeployment(p.Replicas[rank]).host }
	return &trap{w, w.newClient(0), p, getHost(0), getHost(1), getHost(2)}
}

// setDelay gives the messages of one kind the extra delay that getDelay returns. Other kinds keep their delays.
func (s *trap) setDelay(kind messageKind, getDelay func(from, to int) time.Duration) {
	previous := s.getExtraDelay
	s.getExtraDelay = func(actualKind messageKind, from, to int) time.Duration {
		if actualKind == kind {
			return getDelay(from, to)
		} else if previous != nil {
			return previous(actualKind, from, to)
		}
		return 0
	}
}

// setDelaysTo is setDelay by destination host.
func (s *trap) setDelaysTo(kind messageKind, delays map[int]time.Duration) {
	s.setDelay(kind, func(_, to int) time.Duration { return delays[to] })
}

func (s *trap) dropFetchesFrom(hosts ...int) {
	s.setDelay(fetchMessage, func(from, _ int) time.Duration {
		if slices.Contains(hosts, from) {
			return dropped
		}
		return 0
	})
}

func (s *trap) stopController() {
	s.electsController = false
	s.endTerm(0)
}

func (s *trap) getDisk(host int) *disk { return s.deployments[host].disk }

func (s *trap) restartOn(host int, mounted *disk) {
	d := s.deployments[host]
	s.killNode(d)
	d.disk = mounted
	s.restartNode(d)
}

func (s *trap) getReplica(host int) *nodeReplica { return s.nodes[host].getReplica(s.partition.ID) }

func (s *trap) isReady(host int) bool {
	return s.nodes[host].isServing && s.getReplica(host).GetVote().IsReady
}

func (s *trap) waitUntilReady(host int) {
	s.require("the restarted replica is ready", s.runUntil(15*time.Second, func() bool { return s.isReady(host) }))
}

func (s *trap) writeEntry(c *client, p ring.Partition) {
	s.checkError(s.runTask(c.process, time.Minute, func() error { return c.writeEntry(s.addEntry("a"), p) }))
}

// startWrite starts a write that may fail.
func (s *trap) startWrite() *entry {
	e := s.addEntry("a")
	s.startTask(s.client.process, func() { _ = s.client.writeEntry(e, s.partition) })
	s.runFor(100 * time.Millisecond)
	return e
}

// runQuery repeats a query until it succeeds. The client learns nothing in between.
func (s *trap) runQuery() {
	s.checkError(s.runTask(s.client.process, time.Minute, func() error {
		for s.client.runQuery("a", trapRange) != nil {
			s.sleep(100 * time.Millisecond)
		}
		return nil
	}))
}

// A replies for r, restarts empty, and catches up before r reaches a peer. Then C replies.
func TestT1ReplyOfRestartedReplicaDoesNotCount(t *testing.T) {
	s := newTrap(t, 3)
	s.setDelaysTo(appendMessage, map[int]time.Duration{s.b: dropped, s.c: 8 * time.Second})
	s.restartFirstReplier(t, s.startWrite())
}

// As above, but r reaches C at once, and C's disk takes that long to store it.
func TestT1VoteIsTakenAfterTheRecordIsStored(t *testing.T) {
	s := newTrap(t, 3)
	s.setDelaysTo(appendMessage, map[int]time.Duration{s.b: dropped})
	s.extraDiskDelays[s.c] = 8 * time.Second
	e := s.startWrite()
	s.extraDiskDelays[s.c] = 0
	s.restartFirstReplier(t, e)
}

func (s *trap) restartFirstReplier(t *testing.T, e *entry) {
	s.restartOn(s.a, newDisk())
	s.runFor(7 * time.Second)
	s.require("A has caught up before C replies", s.isReady(s.a))
	s.runFor(10 * time.Second)
	if e.isAcknowledged {
		t.Error("the write was acknowledged with one copy")
	}
}

// A manifest PUT applies, but is answered late and with an error. Meanwhile the manifest forgets the source, and
// compaction replaces the object. The publisher must not add the key again, since its deletion is scheduled.
func TestT2FailedPUTDoesNotAddDeletedObject(t *testing.T) {
	for _, putError := range []error{errTimeout, bucket.ErrConditionFailed} {
		s := newTrap(t, 3)
		s.writeEntry(s.client, s.partition)
		putCount := 0
		s.interceptBucket = func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
			err := apply()
			if operation != bucket.OperationPutIf || key != catalog.ManifestKey("a") {
				return err
			}
			// The first conditional PUT creates the manifest, and the second commits.
			putCount++
			if putCount != 2 {
				return err
			}
			s.sleep(20 * time.Second)
			return putError
		}
		s.getReplica(s.a).flushAndPublish()
		s.require("the commit has applied", s.runUntil(5*time.Second, func() bool { return putCount == 2 }))
		for range 2 {
			compactor := s.nodes[s.b]
			s.checkError(s.runTask(compactor.process, 5*time.Second, func() error { return compactor.storage.CompactAll(context.Background(), 30*time.Second) }))
			s.writeEntry(s.client, s.partition)
			s.getReplica(s.a).RequestFlush(func() {})
			s.runFor(time.Second)
		}
		s.runFor(time.Minute)
		s.openManifest("a")
		s.runQuery()
	}
}

// learnMarks makes the client cache the manifest under the current mark of every replica.
func (s *trap) learnMarks() {
	s.unhealthyRate = 0.5
	for range 20 {
		s.runQuery()
	}
}

// publishEntry writes an entry, and waits until it has left all replicas.
func (s *trap) publishEntry() {
	s.writeEntry(s.client, s.partition)
	s.runFor(time.Second)
	s.getReplica(s.a).flushAndPublish()
	s.require("the entry is published", s.runUntil(10*time.Second, s.isAllPublished))
}

// An entry leaves the replicas for the manifest, of which the reader has cached an older version.
func TestT3PublishMarkInvalidatesCachedManifest(t *testing.T) {
	for _, restartsReplicas := range []bool{false, true} {
		s := newTrap(t, 3)
		s.stopController() // A new ring version would also invalidate the manifest.
		s.publishEntry()
		s.learnMarks()
		s.publishEntry()
		for host := 0; restartsReplicas && host < model.ReplicaCount; host++ {
			s.restartOn(host, s.getDisk(host))
			s.waitUntilReady(host)
		}
		s.runQuery()
	}
}

// One query's read of the manifest is slow. An entry is published meanwhile, and a second query must not share that read.
func TestT3QueryDoesNotShareAnEarlierRead(t *testing.T) {
	s := newTrap(t, 3)
	s.publishEntry()
	s.interceptBucket = func(_ context.Context, _ bucket.Operation, key string, apply func() error) error {
		err := apply()
		// The version marker is the last object that a read of the manifest requests.
		if s.current.owner == s.client.process && key == markerPrefix+catalog.ManifestKey("a") {
			s.interceptBucket = nil
			s.sleep(10 * time.Second)
		}
		return err
	}
	s.startTask(s.client.process, func() { s.checkError(s.client.runQuery("a", trapRange)) })
	s.require("the first query has read the manifest", s.runUntil(time.Second, func() bool { return s.interceptBucket == nil }))
	s.publishEntry()
	s.runQuery()
}

// Another node publishes and deletes a level-0 object. The replicas still list it, so their marks are unchanged.
func TestT3LedgerInvalidatesCachedManifest(t *testing.T) {
	s := newTrap(t, 3)
	s.publishEntry()
	s.writeEntry(s.client, s.partition)
	s.getReplica(s.a).RequestFlush(func() {})
	s.learnMarks()
	s.checkError(s.runTask(s.nodes[s.b].process, 10*time.Second, func() error {
		ctx, storage := context.Background(), s.nodes[s.b].storage
		return errors.Join(storage.PublishAll(ctx), storage.DeletePublishedLevel0(ctx, 0))
	}))
	s.runQuery()
}

// A partition drains and leaves the read set, so no reply demands the manifest that holds its data.
func TestT3RingVersionInvalidatesCachedManifest(t *testing.T) {
	s := newTrap(t, 4)
	s.writeEntry(s.client, s.partition)
	s.interceptBucket = failRequests(bucket.OperationPut)
	_, err := ring.Update(context.Background(), s.bucket, func(state *ring.State) error { return state.RemoveNode(s.deployments[s.a].id) })
	s.checkError(err)
	s.runFor(10 * time.Second)
	s.learnMarks()
	s.interceptBucket = nil
	s.require("the partition has drained", s.runUntil(30*time.Second, s.isStable))
	s.runFor(time.Second)
	s.runQuery()
}

// r is on B and C. The reader reads A. B restarts empty, A copies r, and B has caught up without r. The reader reads B.
func TestT4ReadRepeatsAfterCatchUp(t *testing.T) {
	s := newTrap(t, 3)
	s.writeWithoutFirstRank()
	s.readDuringCatchUp(func() { s.restartOn(s.b, newDisk()) })
}

// As above, but B restarts first, and the reader hears from it while it is still catching up.
func TestT4VoteBeforeCatchUpProvesNothing(t *testing.T) {
	s := newTrap(t, 3)
	s.writeWithoutFirstRank()
	s.restartOn(s.b, newDisk())
	s.runFor(time.Second)
	s.setDelaysTo(listMessage, map[int]time.Duration{s.c: dropped})
	if s.runTask(s.client.process, time.Minute, func() error { return s.client.runQuery("a", trapRange) }) == nil {
		t.Error("a query succeeded with one ready replica")
	}
	s.readDuringCatchUp(func() {})
}

// writeWithoutFirstRank stores an entry on B and C, and keeps A and B from copying it.
func (s *trap) writeWithoutFirstRank() {
	s.stopController() // A new ring version would also make the reader repeat.
	s.setDelaysTo(appendMessage, map[int]time.Duration{s.a: dropped})
	s.dropFetchesFrom(s.a, s.b)
	s.writeEntry(s.client, s.partition)
}

// readDuringCatchUp runs a query. Between its reads of A and B, it calls prepareCatchUp, and lets A copy the entry.
func (s *trap) readDuringCatchUp(prepareCatchUp func()) {
	// The first two attempts time out. The third starts after 3.1 s, and waits for 4 s.
	s.setDelaysTo(listMessage, map[int]time.Duration{s.b: 3900 * time.Millisecond, s.c: dropped})
	s.schedule(nil, 3200*time.Millisecond, func() {
		prepareCatchUp()
		s.dropFetchesFrom(s.b)
	})
	s.schedule(nil, 6900*time.Millisecond, func() {
		s.require("B has caught up", s.isReady(s.b))
		s.setDelaysTo(listMessage, map[int]time.Duration{s.c: dropped})
	})
	s.runQuery()
}

// A and B learn of a placement, which becomes writable. A restarts on an empty disk. A stale reader reads A and C.
func TestT5RestartedReplicaReportsTheBucketsRing(t *testing.T) {
	s := newTrap(t, 3)
	oldRing := s.readRing().Ring
	s.startTerm(0, s.nodes[s.b])
	s.cutCounts[s.c][bucketHost]++
	for range maxNodes {
		s.addNode()
	}
	s.require("a new placement is writable", s.runUntil(time.Minute, func() bool {
		return s.readRing().Ring.GetWritePlacement().Number > oldRing.GetWritePlacement().Number
	}))
	s.stopController()
	writer := s.newClient(1)
	_, shard := writer.stored.Ring.GetWriteShard("a")
	s.writeEntry(writer, shard[slices.IndexFunc(shard, func(p ring.Partition) bool { return p.ID >= oldRing.NextPartitionID })])

	s.restartOn(s.a, newDisk())
	s.require("A has started", s.runUntil(time.Minute, func() bool { return s.nodes[s.a].isServing }))
	s.cutCounts[s.a][bucketHost]++
	s.waitUntilReady(s.a)
	s.setDelaysTo(listMessage, map[int]time.Duration{s.b: dropped})
	s.schedule(nil, 5*time.Second, func() {
		clear(s.cutCounts[:])
		s.setDelaysTo(listMessage, nil)
	})
	s.runQuery()
}

// A and C reply for r. A restarts on an older state of its disk while C is unreachable. A waits for C if the files are
// a copy, if the state precedes A's last start, or if B has seen A's later WAL position. Otherwise nothing can detect
// the rollback, and r is hidden until C returns.
func TestT6RollbackWhilePeerIsUnreachable(t *testing.T) {
	for _, evidence := range []string{"files", "start token", "position", "none", "none, without a controller"} {
		t.Run(evidence, func(t *testing.T) {
			s := newTrap(t, 3)
			if evidence == "none, without a controller" {
				s.stopController()
			}
			older := s.getDisk(s.a).takeImage()
			switch evidence {
			case "files":
				older = older.copyFiles()
			case "start token":
				s.restartOn(s.a, s.getDisk(s.a))
				s.waitUntilReady(s.a)
			}
			s.setDelaysTo(appendMessage, map[int]time.Duration{s.b: dropped})
			s.dropFetchesFrom(s.b)
			if evidence != "position" {
				s.setDelaysTo(summaryMessage, map[int]time.Duration{s.b: dropped})
			}
			s.writeEntry(s.client, s.partition)
			s.runFor(time.Second)
			s.killNode(s.deployments[s.c])
			s.entries[0].isAcknowledged = false // The rollback leaves one copy, which the checker would report.
			s.restartOn(s.a, older)
			s.getExtraDelay = nil
			isReady := s.runUntil(30*time.Second, func() bool { return s.isReady(s.a) })
			if isExpected := strings.HasPrefix(evidence, "none"); isReady != isExpected {
				t.Errorf("without C, A is ready = %v, expected %v", isReady, isExpected)
			}
			s.runFor(20 * time.Second)

			// With a controller, a ready A that requires C has had the partition replaced. C then publishes r as a retired replica.
			if s.restartOn(s.c, s.getDisk(s.c)); evidence != "none" {
				s.waitUntilReady(s.c)
				s.waitUntilReady(s.a)
			}
			s.runFor(5 * time.Second)
			s.entries[0].isAcknowledged = true
			s.setDelaysTo(listMessage, map[int]time.Duration{s.c: dropped})
			s.runQuery()
		})
	}
}
