package replica

import (
	"testing"
	"time"

	"ringlog/internal/model"
)

// I6.
func TestEmptyDiskIsReadyOnlyAfterBothPeersAndTheCopy(t *testing.T) {
	p := newTestPartition(t)
	p.appendRecord(0, 1)
	p.nodes[1].isStopped = true
	p.nodes[0].restart(false)
	p.runFor(3 * absentPeerTimeout)
	p.requireReady(0, false)
	p.nodes[1].isStopped = false
	p.runFor(2 * heartbeatInterval)
	p.requireReady(0, true)
	p.requireHoldings([]int{0}, 1, 0)
}

func TestEmptyDiskWaitsForARunningLostPeerUntilTheTimeout(t *testing.T) {
	for _, doesPeerAnswer := range []bool{false, true} {
		p := newTestPartition(t)
		p.nodes[1].restart(true)
		p.runFor(heartbeatInterval)
		p.nodes[1].unreachablePeer = p.nodes[0]
		p.nodes[0].restart(false)
		p.nodes[0].SetLost([...]bool{false, true, false})
		p.runFor(absentPeerTimeout - 3*heartbeatInterval)
		p.requireReady(0, false)
		if doesPeerAnswer {
			p.nodes[1].unreachablePeer = nil
		}
		p.runFor(3 * heartbeatInterval)
		p.requireReady(0, true)
	}
}

func TestSameDiskNeedsOnlyOnePeerAfterTheTimeout(t *testing.T) {
	p := newTestPartition(t)
	p.nodes[1].isStopped = true
	p.nodes[0].restart(true)
	p.runFor(absentPeerTimeout - time.Second)
	p.requireReady(0, false)
	p.runFor(time.Second)
	p.requireReady(0, true)
}

func TestSameDiskIsNeverReadyWithoutAPeer(t *testing.T) {
	p := newTestPartition(t)
	p.nodes[1].isStopped, p.nodes[2].isStopped = true, true
	p.nodes[0].restart(true)
	p.runFor(3 * absentPeerTimeout)
	p.requireReady(0, false)
}

func TestCatchUpMovesNoRecordThatBothPeersHold(t *testing.T) {
	p := newTestPartition(t)
	p.appendRecord(allRanks...)
	p.nodes[0].restart(false)
	p.runFor(time.Second)
	p.requireReady(0, true)
	p.requireHoldings([]int{0}, 0, 0)
}

// T6: rank 1 has seen a WAL position of rank 0 that its restored disk has not reached.
func TestRolledBackDiskNeedsBothPeers(t *testing.T) {
	p := newTestPartition(t)
	p.now = p.now.Add(heartbeatInterval)
	p.nodes[0].Tick(100)
	p.runEvents()
	p.nodes[2].isStopped = true
	p.nodes[0].restart(true)
	p.runFor(3 * absentPeerTimeout)
	p.requireReady(0, false)
}

func TestPeerThatIsDeclaredLostIsNotAwaited(t *testing.T) {
	p := newTestPartition(t)
	p.nodes[1].isStopped = true
	p.nodes[0].restart(false)
	p.nodes[0].SetLost([...]bool{false, true, false})
	p.runFor(time.Second)
	p.requireReady(0, true)
}

func TestTwoEmptyDisksRecoverNoticesFromTheBucket(t *testing.T) {
	p := newTestPartition(t)
	p.appendRecord(0, 1)
	p.nodes[2].isStopped = true
	p.runFor(testPolicy.FlushAge + time.Second)
	p.nodes[0].restart(false)
	p.nodes[1].restart(false)
	p.nodes[2].isStopped = false
	p.runFor(2 * heartbeatInterval)
	p.requireReady(0, true)
	p.requireHoldings(allRanks, 0, 1)
	if actual := p.nodes[0].List(testTenant, model.AllTime).PublishedThrough; actual < p.now.UnixNano() {
		t.Errorf("PublishedThrough is %d, expected a time after %d, since the watermark was lost too", actual, p.now.UnixNano())
	}
}

func TestT6PeerKeepsTheObservedPositionAcrossItsRestart(t *testing.T) {
	for _, isGraceful := range []bool{false, true} {
		p := newTestPartition(t)
		p.nodes[0].position = 100
		p.runFor(2 * positionSaveInterval)
		p.nodes[0].isStopped, p.nodes[2].isStopped = true, true
		if isGraceful {
			p.stopGracefully(1)
		} else {
			p.nodes[1].restart(true)
		}
		p.nodes[0].position = 0
		p.nodes[0].restart(true)
		p.listGenerations()
		p.runFor(3 * absentPeerTimeout)
		p.requireReady(0, false)
	}
}

func TestPositionOfAReplacedDiskIsNoRollback(t *testing.T) {
	disk := Disk{}.AddStart(GenerationPosition{Generation: 2, Position: 1}, false, "epoch")
	if disk.wasRolledBack(GenerationPosition{Generation: 1, Position: 100}) {
		t.Error("the position of generation 1 shows a rollback of a disk that generation 2 has created")
	}
}

// Rank 2 alone knows which records the notice covers, and a peer that has the notice never fetches it again.
func TestNoticeFromTheBucketSatisfiesTheCatchUpForItsRecords(t *testing.T) {
	p := newTestPartition(t)
	p.appendRecord(allRanks...)
	p.runFor(testPolicy.FlushAge + time.Second)
	p.requireHoldings(allRanks, 0, 1)
	p.nodes[2].isStopped = true
	for _, node := range p.nodes[:2] {
		node.restart(false)
		node.storeNotice(&Notice{Object: p.unpublished[0]}, func(bool) {})
	}
	p.runEvents()
	p.nodes[2].restart(true)
	p.runFor(3 * heartbeatInterval)
	for _, rank := range allRanks {
		p.requireReady(rank, true)
	}
	p.requireHoldings(allRanks, 0, 1)
}

// After rank 0 has lost its disk, only rank 1 has the notice.
func TestCatchUpWaitsForTheNoticeOfCoveredRecords(t *testing.T) {
	p := newTestPartition(t)
	p.appendRecord(0, 1)
	p.nodes[2].failsNoticeWrites = true
	p.runFor(testPolicy.FlushAge + time.Second)
	p.nodes[0].restart(false)
	p.nodes[0].failsNoticeWrites = true
	p.runFor(3 * heartbeatInterval)
	p.requireReady(0, false)
	p.nodes[0].failsNoticeWrites = false
	p.runFor(3 * heartbeatInterval)
	p.requireReady(0, true)
}
