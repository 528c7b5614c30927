package plan

import (
	"testing"

	"ringlog/internal/memory"
	"ringlog/internal/memory/memorytest"
)

func TestRestartDoesNotWaitForOneReaderOrUpload(t *testing.T) {
	for heldClass, resultBytes := range map[memory.Class]int64{memory.LogResult: 4 << 20, memory.PushBody: 16 << 20} {
		manager := memorytest.NewManager(t, memorytest.MinLimitBytes)
		memorytest.ExhaustClass(manager, heldClass, "slow")
		request := memory.Request{Class: memory.LogResult, Tenant: "other", Bytes: getRestartBytes(manager, resultBytes)}
		if _, isGranted := manager.TryReserve(request); !isGranted || request.Bytes <= resultBytes {
			t.Errorf("%s is held: expected a grant of more than %d bytes, actual %t for %d", heldClass, resultBytes, isGranted, request.Bytes)
		}
	}
}
