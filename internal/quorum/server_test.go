package quorum

import (
	"sync"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/status"
	"ringlog/internal/transport"
)

func TestPanicInAListingFailsOnlyItsRequest(t *testing.T) {
	var lock sync.Mutex
	// A replica without an environment panics when it reads the time.
	server := Server{FindReplica: func(model.PartitionID) (*replica.Replica, sync.Locker, uint64) { return &replica.Replica{}, &lock, 0 }}
	request, err := transport.Marshal(listRequest{IsLost: true})
	if err != nil {
		t.Fatal(err)
	}
	if _, err = server.HandleList(t.Context(), request); err == nil || status.GetCode(err) != status.Internal || !lock.TryLock() {
		t.Errorf("expected status.Internal and a free lock, actual the error %v", err)
	}
}
