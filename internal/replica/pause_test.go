package replica

import (
	"testing"
	"time"
)

// A second flush of a published record would return its entries after they have expired.
func TestResumedReplicaDoesNotFlushPublishedRecords(t *testing.T) {
	for name, isTickFirst := range map[string]bool{"tick first": true, "summaries first": false} {
		t.Run(name, func(t *testing.T) {
			p := newTestPartition(t)
			p.appendRecord(allRanks...)
			p.runFor(time.Second)
			paused := p.nodes[0]
			buffered := []Summary{*paused.peers[0].summary, *paused.peers[1].summary}
			paused.isStopped = true
			p.runFor(testPolicy.FlushAge + testPolicy.PublishAge + peerTimeout)
			p.requireHoldings([]int{1, 2}, 0, 0)

			paused.isStopped = false
			if isTickFirst {
				paused.Tick(paused.position)
			}
			for _, summary := range buffered {
				summary.Sequence++
				paused.Receive(summary)
			}
			p.runFor(2 * peerTimeout)
			requireEqualSlices(t, "the flushing ranks", p.flushingRanks, 1)
			p.requireHoldings(allRanks, 0, 0)
		})
	}
}

// The record's entries may have been deleted, and the WAL erased, since the flush.
func TestDelayedAppendOfAFlushedRecordWritesNothing(t *testing.T) {
	p := newTestPartition(t)
	header := p.appendRecord(0, 1)
	for _, duration := range []time.Duration{testPolicy.FlushAge + time.Second, testPolicy.PublishAge + peerTimeout} {
		p.runFor(duration)
		previousCount, isAcknowledged := p.appendCount, false
		err := p.nodes[2].Append(header, nil, func(_ Vote, err error) { isAcknowledged = err == nil })
		if p.runEvents(); err != nil || !isAcknowledged || p.appendCount != previousCount {
			t.Errorf("after %s: error = %v, isAcknowledged = %t, and %d writes; expected an acknowledgment without a write",
				duration, err, isAcknowledged, p.appendCount-previousCount)
		}
	}
	p.requireHoldings(allRanks, 0, 0)
}
