package transport

import (
	"fmt"
	"testing"

	"ringlog/internal/memory"
	"ringlog/internal/memory/memorytest"
)

func TestStalledConnectionsShareOneBudget(t *testing.T) {
	const queueCount = 20
	manager, payload := memorytest.NewManager(t, memorytest.MinLimitBytes), make([]byte, 64<<10)
	var queues []*sendQueue
	var queuedBytes int64
	for index := range queueCount {
		queue := newSendQueue(defaultMaxQueueBytes, newConnectionMemory(manager, fmt.Sprint(index)))
		for queue.tryPush(frameHeader{kind: kindRequest}, 0, payload) == nil {
			queuedBytes += int64(len(payload))
		}
		queues = append(queues, queue)
	}
	if queuedBytes < queueCount*unreservedBytes || queuedBytes > manager.GetBudgetBytes()/5 {
		t.Errorf("the queues hold %d bytes of a budget of %d", queuedBytes, manager.GetBudgetBytes())
	}
	for _, queue := range queues {
		queue.close()
	}
	if actual, _ := manager.GetUsage(memory.RPC); actual != 0 {
		t.Errorf("expected no reserved bytes, actual %d", actual)
	}
}
