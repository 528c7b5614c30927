package plan

import (
	"math/rand/v2"
	"testing"

	"ringlog/internal/memory"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/query/wire"
)

func TestUndecodedRepliesAreReserved(t *testing.T) {
	line := make([]byte, 30<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(line)
	response, err := wire.Encode(wire.Reply[[]byte]{Result: line})
	if err != nil {
		t.Fatal(err)
	}
	manager := memorytest.NewManager(t, memorytest.MinLimitBytes)
	query := &Query{coordinator: &Coordinator{config: Config{Memory: manager}}, result: manager.NewReservation(memory.LogResult, "acme")}
	defer query.result.Release()
	finished := &outcome[int, []byte]{}
	err = (&scatter[int, []byte]{query: query}).receiveResponse(finished, response)
	if reservedBytes, _ := manager.GetUsage(memory.LogResult); err != nil || reservedBytes < int64(len(finished.response)) {
		t.Errorf("the query holds a reply of %d bytes with a reservation of %d and the error %v", len(finished.response), reservedBytes, err)
	}
}
