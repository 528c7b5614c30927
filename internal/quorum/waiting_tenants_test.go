package quorum

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
)

func TestResponseShowsConsecutiveEarlyBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := Server{
			Rings: ring.NewStaticProvider(nil), CheckRecord: func([]byte) error { return nil },
			FindReplica: func(model.PartitionID) (*replica.Replica, sync.Locker, uint64) { return nil, nil, 2 },
		}
		const lateIndex = minEarlyBatches - 1
		for index := range 3 * minEarlyBatches {
			record, machine := Record{Tenant: "acme", Batching: NewBatching(0)}, newAppendQuorum(new(ring.Partition))
			if index == lateIndex {
				record.Batching = NewBatching(MaxReactionTime)
			}
			server.HandleAppend(encodeAppendPrefix(1, 0, model.ID{}, &record), func(response []byte, err error) { machine.addReply(Reply{0, response, err}) })
			if expected := index >= lateIndex+minEarlyBatches; machine.isTenantWaiting != expected {
				t.Errorf("batch %d: expected isTenantWaiting to be %t", index, expected)
			}
			time.Sleep(BatchInterval)
		}
	})
}
