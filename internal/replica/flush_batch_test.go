package replica

import (
	"testing"
	"time"

	"ringlog/internal/model"
)

// smallMemoryEnvironment refuses a flush of more than maxRecords.
type smallMemoryEnvironment struct {
	*testNode
	maxRecords int
}

func (e smallMemoryEnvironment) Flush(id model.ID, records []*Record, done func(model.Level0Object, error)) {
	if len(records) > e.maxRecords {
		e.schedule(func() { done(model.Level0Object{}, ErrBatchTooLarge) })
		return
	}
	e.testNode.Flush(id, records, done)
}

func TestBatchThatIsTooLargeIsHalved(t *testing.T) {
	p := newTestPartition(t)
	for _, node := range p.nodes {
		node.environment = smallMemoryEnvironment{node, 3}
	}
	for range 20 {
		p.appendRecord(allRanks...)
	}
	isFlushed := false
	p.nodes[0].RequestFlush(func() { isFlushed = true })
	p.runFor(5 * time.Second)
	if !isFlushed {
		t.Errorf("the records %v are not flushed", p.nodes[0].recordIDs)
	}
}

func TestFlushWaitsOnlyForTimestampsThatAPushMayHave(t *testing.T) {
	// A lead of an hour remains after a clock that was ahead has been corrected.
	for lead, expectedDelay := range map[time.Duration]time.Duration{5 * time.Minute: 5 * time.Minute, time.Hour: 0} {
		p := newTestPartition(t)
		header := p.newHeader()
		header.TimeRange.Max = p.now.Add(lead).UnixNano()
		for _, rank := range allRanks {
			if err := p.appendHeader(rank, header); err != nil {
				t.Fatal(err)
			}
		}
		p.runFor(expectedDelay + testPolicy.FlushAge/2)
		p.requireHoldings(allRanks, 1, 0)
		p.runFor(testPolicy.FlushAge)
		p.requireHoldings(allRanks, 0, 1)
	}
}
