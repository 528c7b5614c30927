package replica

import (
	"errors"
	"testing"
	"time"

	"ringlog/internal/model"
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

// delayedFetchEnvironment keeps the replies of Fetch for the test to deliver.
type delayedFetchEnvironment struct {
	*testNode
	replies *[]func()
}

func (e delayedFetchEnvironment) Fetch(rank int, ids []model.ID, done func(Fetched)) {
	e.testNode.Fetch(rank, ids, func(fetched Fetched) {
		if len(fetched.Records) == 0 {
			done(fetched)
		} else {
			*e.replies = append(*e.replies, func() { done(fetched) })
		}
	})
}

func TestDelayedRepairOfAFlushedRecordWritesNothing(t *testing.T) {
	p := newTestPartition(t)
	var replies []func()
	p.nodes[2].environment = delayedFetchEnvironment{p.nodes[2], &replies}
	p.appendRecord(0)
	p.runFor(testPolicy.FlushAge + testPolicy.PublishAge + 2*peerTimeout)
	p.requireHoldings(allRanks, 0, 0)
	previousCount := p.appendCount
	for _, deliver := range replies {
		deliver()
	}
	if p.runEvents(); len(replies) == 0 || p.appendCount != previousCount {
		t.Errorf("%d delayed replies have caused %d writes; expected a reply and no write", len(replies), p.appendCount-previousCount)
	}
	p.appendRecord(0)
	replies = nil
	if p.runFor(3 * deliveryTimeout); len(replies) == 0 {
		t.Error("the replica has not fetched the next record")
	}
}

func TestAbortedRecordIsNotAcknowledgedAfterItsFlush(t *testing.T) {
	p := newTestPartition(t)
	header := p.appendRecord(0, 1)
	p.runFor(testPolicy.FlushAge + time.Second)
	p.nodes[2].restoreAborts(model.NewIDSet(header.ID))
	var result error
	err := p.nodes[2].Append(header, nil, func(_ Vote, err error) { result = err })
	if p.runEvents(); err != nil || !errors.Is(result, errAborted) {
		t.Errorf("Append has returned %v and reported %v; expected nil and %v", err, result, errAborted)
	}
}
