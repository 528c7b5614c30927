package distributor

import (
	"context"
	"sync"
	"testing"

	"ringlog/internal/block"
	"ringlog/internal/model"
	"ringlog/internal/push"
)

func newUntimedRequest() Request {
	request := newRequest([]byte(`{"message":"a"}`))
	request.Format = push.JSONLines
	return request
}

func (c *testCluster) countOrigins(attempts []appendAttempt) int {
	origins := map[uint64]bool{}
	for _, attempt := range attempts {
		c.visitEntries([]block.Source{block.NewRecordSource(attempt.Payload)}, func(entry model.Entry) { origins[entry.Origin] = true })
	}
	return len(origins)
}

// The nodes of one process never repeat an arrival, so the test compares the origins, which must separate the entries if two nodes do.
func TestEqualPushesWithoutTimestampOrKeyHaveDistinctOrigins(t *testing.T) {
	c := startCluster(t, 12)
	for _, node := range []*testNode{c.getMembers()[0], c.getMembers()[0], c.getNonMember(), c.getNonMember()} {
		_, err := node.Push(t.Context(), newUntimedRequest())
		checkNoError(t, err)
	}
	checkEqual(t, 4, c.countOrigins(c.getStored()))
}

func TestI1HedgedPushWithoutTimestampOrKeyIsStoredOnce(t *testing.T) {
	c := startCluster(t, 12)
	sender, hedged := c.getNonMember(), make(chan struct{})
	reportHedge := sync.OnceFunc(func() { close(hedged) })
	attemptingNodes := map[model.NodeID]bool{}
	c.interceptAppend = func(ctx context.Context, attempt appendAttempt) error {
		c.mutex.Lock()
		if attemptingNodes[attempt.node] = true; len(attemptingNodes) > 1 {
			reportHedge()
		}
		c.stored = append(c.stored, attempt)
		c.mutex.Unlock()
		select {
		case <-hedged:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	_, err := sender.Push(t.Context(), newUntimedRequest())
	checkNoError(t, err)
	checkEqual(t, 1, len(c.readLines()))
}
