package replica

import (
	"errors"
	"testing"
	"time"

	"ringlog/internal/envelope"
	"ringlog/internal/model"
)

func (p *testPartition) listRecordCounts() (counts []int) {
	for _, node := range p.nodes {
		counts = append(counts, len(node.List(testTenant, model.AllTime).Records))
	}
	return counts
}

func TestRecordIsFlushedAfterTransientReadErrorsOnBothHolders(t *testing.T) {
	p := newTestPartition(t)
	id := p.appendRecord(0, 1).ID
	p.nodes[0].failReads(id, errInjected)
	p.nodes[1].failReads(id, errInjected)
	p.runFor(repairTime)
	clear(p.nodes[0].disk.readErrors)
	clear(p.nodes[1].disk.readErrors)
	p.runFor(testPolicy.FlushAge)
	p.requireHoldings(allRanks, 0, 1)
}

// loseOneCopyAndDamageTheOther empties the disk of rank 1, while the reads of rank 0 fail with readErr.
func loseOneCopyAndDamageTheOther(t *testing.T, readErr error) *testPartition {
	p := newTestPartition(t)
	p.nodes[0].disk.readErrors[p.appendRecord(0, 1).ID] = readErr
	p.nodes[1].restart(false)
	p.runFor(2 * repairTime)
	return p
}

func TestLastCopySurvivesReadErrorsDuringThePeersCatchUp(t *testing.T) {
	p := loseOneCopyAndDamageTheOther(t, errInjected)
	p.requireReady(1, false)
	clear(p.nodes[0].disk.readErrors)
	p.runFor(repairTime)
	p.requireReady(1, true)
	p.requireHoldings([]int{0, 1}, 1, 0)
}

func TestUnrecoverableRecordIsReportedAndListedUntilItsLossIsAccepted(t *testing.T) {
	p := loseOneCopyAndDamageTheOther(t, envelope.ErrCorrupt)
	p.requireReady(1, true)
	if !p.isLossReported {
		t.Error("no possible loss was reported")
	}
	for _, isSameDisk := range []bool{true, false} {
		for _, rank := range []int{1, 0} {
			p.nodes[rank].restart(isSameDisk)
			p.runFor(2 * repairTime)
			requireEqualSlices(t, "the listed records after a restart", p.listRecordCounts(), 1, 1, 0)
		}
	}
	if count := p.nodes[1].AbandonDamagedRecords(); count != 1 {
		t.Fatalf("AbandonDamagedRecords returned %d, expected 1", count)
	}
	p.runFor(2 * heartbeatInterval)
	p.requireHoldings(allRanks, 0, 0)
}

func TestRecordThatAPeerMayHoldIsNotAbandoned(t *testing.T) {
	p := newTestPartition(t)
	id := p.appendRecord(0, 1).ID
	p.runFor(time.Second)
	p.nodes[0].failReads(id, envelope.ErrCorrupt)
	p.nodes[1].isStopped = true
	counts := []int{p.nodes[0].AbandonDamagedRecords()}
	p.runFor(2 * peerTimeout)
	requireEqualSlices(t, "the abandoned records beside a running and a silent holder", append(counts, p.nodes[0].AbandonDamagedRecords()), 0, 0)
}

func TestRetiredReplicaKeepsARecordThroughReadErrors(t *testing.T) {
	p := newTestPartition(t)
	p.nodes[0].failReads(p.appendRecord(0, 1).ID, errInjected)
	p.nodes[1].isStopped, p.nodes[2].isStopped = true, true
	p.nodes[0].Retire()
	p.runFor(2 * repairTime)
	clear(p.nodes[0].disk.readErrors)
	p.runFor(repairTime)
	requireEqualSlices(t, "the ranks that have flushed", p.flushingRanks, 0)
}

func TestOnlyACorruptRecordIsDroppedWhenItsOtherHolderIsDeclaredLost(t *testing.T) {
	p := newTestPartition(t)
	p.nodes[1].isStopped = true
	p.nodes[0].failReads(p.appendRecord(0).ID, envelope.ErrCorrupt)
	p.nodes[0].failReads(p.appendRecord(0).ID, errInjected)
	p.nodes[0].SetLost([...]bool{false, true, false})
	p.runFor(2 * repairTime)
	p.requireHoldings([]int{0}, 1, 0)
	if !p.isLossReported {
		t.Error("no possible loss was reported")
	}
}

func TestRestartKeepsTheReadableCopyOfARecord(t *testing.T) {
	p := newTestPartition(t)
	header := p.newHeader()
	for _, readableSegment := range []uint64{1, 2} {
		copies := []*Record{{Header: header, Location: model.WALLocation{Segment: 1}}, {Header: header, Location: model.WALLocation{Segment: 2}}}
		restarted := New(p.nodes[0].config, p.nodes[0], State{}, nil)
		kept, unneeded := restarted.Restore(copies, func(record *Record) bool { return record.Location.Segment == readableSegment })
		requireEqualSlices(t, "the kept and the released segment", []uint64{kept[0].Location.Segment, unneeded[0].Location.Segment}, readableSegment, 3-readableSegment)
	}
}

// No running replica can tell whether the record was acknowledged, so its queries must fail instead of omitting it.
func TestCorruptRecordIsListedUntilItsOtherHolderReturns(t *testing.T) {
	p := newTestPartition(t)
	id := p.appendRecord(0, 1).ID
	p.nodes[1].isStopped = true
	p.nodes[0].failReads(id, envelope.ErrCorrupt)
	p.runFor(10 * time.Minute)
	requireEqualSlices(t, "the damaged and the listed records", []int{p.nodes[0].GetStatus().DamagedCount, p.listRecordCounts()[0]}, 1, 1)
	p.nodes[1].isStopped = false
	p.runFor(repairTime + testPolicy.FlushAge)
	p.requireHoldings(allRanks, 0, 1)
	if p.isLossReported {
		t.Error("a possible loss was reported")
	}
}

func TestReplicaWithUnreadableFilesCatchesUpOnlyFromCompletePeers(t *testing.T) {
	p := newTestPartition(t)
	p.nodes[0].hasUnreadableFiles = true
	p.nodes[0].restart(false)
	p.runFor(repairTime)
	p.requireReady(0, true)

	p.nodes[0].restart(false)
	p.nodes[1].restart(false)
	p.runFor(3 * absentPeerTimeout)
	p.requireReady(0, false)
	p.requireReady(1, false)
}

// Rank 2 aborts the record during the first read error, and then copies it. Rank 1 has lost its vote with its disk.
func TestAbortOfARecordThatWasCopiedLaterDropsNoCopy(t *testing.T) {
	p := newTestPartition(t)
	id := p.appendRecord(0, 1).ID
	p.nodes[1].isStopped = true
	p.nodes[0].failReads(id, errInjected)
	p.runFor(2 * repairTime)
	clear(p.nodes[0].disk.readErrors)
	p.runFor(2 * repairTime)
	p.nodes[1].restart(false)
	p.runFor(repairTime)
	p.requireReady(1, true)
	p.requireHoldings([]int{0, 2}, 1, 0)

	p.nodes[0].failReads(id, errInjected)
	p.nodes[2].failReads(id, errInjected)
	p.runFor(repairTime)
	clear(p.nodes[0].disk.readErrors)
	clear(p.nodes[2].disk.readErrors)
	p.runFor(repairTime)
	p.requireHoldings([]int{0, 2}, 1, 0)
}

func TestReplicaReportsNoAbortOfARecordThatAnotherReplicaMayHold(t *testing.T) {
	p := newTestPartition(t)
	id := p.appendRecord(0, 1).ID
	p.nodes[1].isStopped = true
	p.nodes[0].failReads(id, errInjected)
	p.runFor(2 * repairTime)
	clear(p.nodes[0].disk.readErrors)
	p.runFor(2 * repairTime)
	p.nodes[1].restart(false)
	p.runFor(repairTime)
	requireNoAbort := func(description string) {
		t.Helper()
		p.runFor(repairTime)
		for _, peer := range p.nodes[0].peers {
			if len(peer.summary.Aborted) > 0 {
				t.Fatalf("%s, rank %d reports an abort of the record that rank 2 holds", description, peer.rank)
			}
		}
	}
	p.nodes[0].failReads(id, errInjected)
	p.nodes[2].failReads(id, errInjected)
	requireNoAbort("while both copies are unreadable")
	p.nodes[2].isStopped = true
	p.nodes[1].restart(true)
	requireNoAbort("after a restart without rank 2")
}

// The holder's earlier vote and this one would acknowledge a record with one copy.
func TestAbortOutlastsTheDiskOfAPeer(t *testing.T) {
	for name, stoppedRanks := range map[string][]int{"the holder runs": nil, "the holder has stopped": {0}} {
		t.Run(name, func(t *testing.T) {
			p := newTestPartition(t)
			header := p.appendRecord(0)
			p.nodes[0].failReads(header.ID, errInjected)
			p.runFor(2 * repairTime)
			p.requireHoldings(allRanks, 0, 0)
			p.stopGracefully(stoppedRanks...)
			p.nodes[1].restart(false)
			p.listGenerations()
			p.runFor(repairTime)
			p.requireReady(1, true)
			if err := p.appendHeader(1, header); !errors.Is(err, errAborted) {
				t.Errorf("the late append returns %v, expected %v", err, errAborted)
			}
		})
	}
}

// A saved state that lists a released record would turn it into a placeholder, which a peer with an empty disk would copy.
func TestRestartBeforeADropIsSavedCreatesNoPlaceholder(t *testing.T) {
	p := newTestPartition(t)
	holder := p.nodes[0]
	id := p.appendRecord(0).ID
	holder.failReads(id, errInjected)
	p.runFor(TickInterval)
	holder.failsStateWrites = true
	p.runFor(2 * repairTime)
	requireEqualSlices(t, "the damaged records in memory and in the saved state", []int{holder.damagedIDs.Len(), len(holder.disk.state.Damaged)}, 0, 1)

	holder.failsStateWrites = false
	clear(holder.disk.readErrors)
	holder.restart(true)
	p.nodes[1].restart(false)
	p.runFor(2 * repairTime)
	for rank, node := range p.nodes {
		p.requireReady(rank, true)
		if count := node.GetStatus().DamagedCount; count > 0 || p.isLossReported {
			t.Errorf("rank %d has %d damaged records and isLossReported is %t, expected 0 and false", rank, count, p.isLossReported)
		}
	}
}
