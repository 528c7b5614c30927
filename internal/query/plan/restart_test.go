package plan

import (
	"fmt"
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

// The flushes of a node hold their memory while the bucket is unreachable.
func TestRestartDoesNotWaitForBlockedFlushes(t *testing.T) {
	for _, resultBytes := range []int64{8 << 20, 16 << 20, 18 << 20} {
		if err := reserveExcludingFlush(t, resultBytes); err != nil {
			t.Error(err)
		}
	}
}

func TestRestartOfTheLargestResultsDoesNotWaitForBlockedFlushes(t *testing.T) {
	for _, resultBytes := range []int64{24 << 20, 38 << 20} {
		if err := reserveExcludingFlush(t, resultBytes); err != nil {
			t.Error(err)
		}
	}
}

// reserveExcludingFlush returns an error if the restart for resultBytes waits once flushes hold all that they can get.
func reserveExcludingFlush(t *testing.T, resultBytes int64) error {
	manager := memorytest.NewManager(t, memorytest.MinLimitBytes)
	request := memory.Request{Class: memory.LogResult, Tenant: "other", Bytes: getRestartBytes(manager, resultBytes)}
	request.Bytes = min(request.Bytes, manager.GetMaxBytes(request.Class)) // As in RunWithRestart.
	memorytest.ExhaustClass(manager, memory.Flush, "")
	if _, isGranted := manager.TryReserve(request); !isGranted || request.Bytes < resultBytes {
		return fmt.Errorf("a result of %d bytes waits for a reservation of %d", resultBytes, request.Bytes)
	}
	return nil
}
