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
