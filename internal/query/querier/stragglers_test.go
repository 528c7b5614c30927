package querier

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/quorum"
	"ringlog/internal/status"
)

func TestStragglerIsRelativeToFinishedCalls(t *testing.T) {
	for name, test := range map[string]struct {
		finishedCount     int
		duration, elapsed time.Duration
		expected          bool
	}{
		"far slower than most":   {8, 100 * time.Millisecond, 400 * time.Millisecond, true},
		"all calls are slow":     {8, time.Second, 2 * time.Second, false},
		"most calls are running": {5, time.Millisecond, time.Second, false},
		"too short to hedge":     {9, time.Millisecond, minStragglerDelay, false},
	} {
		var times callTimes
		for index := range 10 {
			if times.recordStart(); index < test.finishedCount {
				times.recordEnd(test.duration)
			}
		}
		if actual := times.isStraggler(test.elapsed); actual != test.expected {
			t.Errorf("%s: expected %v, actual %v", name, test.expected, actual)
		}
	}
}

type recordReaderFunc func(model.PartitionID, model.ID, []byte) ([]byte, error)

func (f recordReaderFunc) ReadRecord(partition model.PartitionID, id model.ID, dst []byte) ([]byte, error) {
	return f(partition, id, dst)
}

// pushToPartitionOfThree stores records that nodes 0 and 1 list, in a partition whose third replica is node 2.
func pushToPartitionOfThree(c *testCluster, recordCount, streamCount int) {
	c.pushNumberedLines(recordCount, streamCount)
	records := map[quorum.RecordKey]storedRecord{}
	for _, record := range c.records {
		record.listed.Partition, record.listed.Holders = c.ring.Partitions[0].ID, []model.NodeID{c.ring.Nodes[0].ID, c.ring.Nodes[1].ID}
		records[record.listed.GetKey()] = record
	}
	c.records = records
}

func TestUnlistedReplicaAnswersWhenListedHoldersFail(t *testing.T) {
	c := newTestCluster(t, 3)
	pushToPartitionOfThree(c, 6, 10)
	for _, q := range c.queriers[:2] {
		q.config.Records = recordReaderFunc(func(model.PartitionID, model.ID, []byte) ([]byte, error) {
			return nil, status.Errorf(status.Internal, "the disk failed")
		})
	}
	checkQueryCounts(t, c.queriers[0], 6, 10)
}

func TestUnlistedReplicaWithoutTheRecordCausesNoReplan(t *testing.T) {
	c := newTestCluster(t, 3)
	pushToPartitionOfThree(c, 6, 10)
	var missCount atomic.Int64
	missed, reportMiss := context.WithCancel(t.Context())
	c.queriers[2].config.Records = recordReaderFunc(func(model.PartitionID, model.ID, []byte) ([]byte, error) {
		missCount.Add(1)
		reportMiss()
		return nil, status.Errorf(status.NotFound, "no record")
	})
	for _, q := range c.queriers[:2] {
		q.config.Records = recordReaderFunc(func(partition model.PartitionID, id model.ID, dst []byte) ([]byte, error) {
			<-missed.Done()
			return c.ReadRecord(partition, id, dst)
		})
		c.queriers[2].slowNodes.markSlow(q.config.NodeID)
	}
	c.afterList = func() { c.withLock(func() { c.afterList = func() { t.Error("the query was planned again") } }) }
	countChecks["log"](t, c.queriers[2], 6, 10)
	if actual := missCount.Load(); actual != 1 {
		t.Errorf("expected 1 read on the unlisted replica, actual %d", actual)
	}
}
