package replica

import (
	"errors"
	"testing"
	"time"

	"ringlog/internal/knownbug"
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

func TestQuorumWithAResumedReplicaListsNoPublishedRecord(t *testing.T) {
	p := newTestPartition(t)
	header := p.appendRecord(allRanks...)
	p.nodes[0].isStopped = true
	p.runFor(testPolicy.FlushAge + testPolicy.PublishAge + peerTimeout)
	p.requireHoldings([]int{1, 2}, 0, 0)
	knownbug.Expect(t, "A replica that missed an expiry can return its lines", func() error {
		resumed, current := p.nodes[0].List(testTenant, model.AllTime), p.nodes[1].List(testTenant, model.AllTime)
		if resumed.Vote.IsReady && len(resumed.Records) > 0 && !current.Covered.Contains(header.ID) {
			return errors.New("a query would read the published record")
		}
		return nil
	})
}
