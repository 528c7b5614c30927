package replica

import (
	"slices"
	"testing"
	"time"

	"ringlog/internal/model"
)

// damagedEnvironment fails as the storage stages do for the records and level-0 objects in damagedIDs.
type damagedEnvironment struct {
	*testNode
	damagedIDs *model.IDSet
	// flushSizes receives the number of records of each flush that is not refused.
	flushSizes *[]int
}

func (e damagedEnvironment) Flush(id model.ID, records []*Record, done func(model.Level0Object, error)) {
	var ids model.IDSet
	for _, record := range records {
		ids.Add(record.ID)
	}
	if undecodable := ids.Intersect(*e.damagedIDs); len(undecodable) > 0 && undecodable.Len() < len(records) {
		e.schedule(func() { done(model.Level0Object{}, &UndecodableRecordsError{IDs: undecodable, Cause: errInjected}) })
		return
	}
	*e.flushSizes = append(*e.flushSizes, len(records))
	e.testNode.Flush(id, records, done)
}

func (e damagedEnvironment) Publish(objects []model.Level0Object, done func(error)) {
	var ids model.IDSet
	for _, object := range objects {
		ids.Add(object.ID)
	}
	publishedIDs := map[model.PartitionID]model.IDSet{objects[0].Partition: ids.Subtract(*e.damagedIDs)}
	e.schedule(func() { done(&PartialPublishError{PublishedIDs: publishedIDs, Cause: errInjected}) })
}

func newDamagedPartition(t *testing.T) (p *testPartition, damagedIDs *model.IDSet, flushSizes *[]int) {
	p = newTestPartition(t)
	damagedIDs = new(model.IDSet)
	flushSizes = new([]int)
	for _, node := range p.nodes {
		node.environment = damagedEnvironment{node, damagedIDs, flushSizes}
	}
	return p, damagedIDs, flushSizes
}

func TestUndecodableRecordIsFlushedApartFromTheOthers(t *testing.T) {
	p, damagedIDs, flushSizes := newDamagedPartition(t)
	p.appendRecord(allRanks...)
	*damagedIDs = slices.Clone(p.nodes[0].recordIDs)
	for range 20 {
		p.appendRecord(allRanks...)
	}
	isFlushed := false
	p.nodes[0].RequestFlush(func() { isFlushed = true })
	p.runFor(2 * time.Second)
	if !isFlushed || !slices.Equal(*flushSizes, []int{1, 20}) {
		t.Errorf("isFlushed is %v after flushes of %v records, expected true after 1 and 20", isFlushed, *flushSizes)
	}
}

func TestMoreDamagedObjectsThanFitInABatchDoNotStopPublishing(t *testing.T) {
	const damagedCount = maxPublishObjects*backlogFactor + 10
	p, damagedIDs, _ := newDamagedPartition(t)
	*damagedIDs = model.IDSet{{Writer: p.nodes[0].config.Writer, From: 1, To: damagedCount + 1}}
	for range damagedCount + 100 {
		p.appendRecord(allRanks...)
		p.nodes[0].RequestFlush(func() {})
		p.runFor(time.Second)
	}
	p.nodes[0].RequestPublish(func() {})
	p.runFor(time.Minute)
	for rank, node := range p.nodes {
		if !slices.Equal(node.noticeIDs, *damagedIDs) {
			t.Errorf("rank %d holds the notices %v, expected %v", rank, node.noticeIDs, *damagedIDs)
		}
	}
}
