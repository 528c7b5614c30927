package replica

import "testing"

func TestFlushYieldsOnlyWhileABacklogShrinks(t *testing.T) {
	r := newTestPartition(t).nodes[0]
	unit := testPolicy.FlushBytes * int64(max(testPolicy.FlushConcurrency, 1))
	for index, step := range []struct {
		flushCount                       int64
		hasFailed, isRequested, expected bool
	}{
		{flushCount: 1},
		{flushCount: 20, expected: true},
		{flushCount: 19, expected: true},
		{flushCount: 22},
		{flushCount: 21},
		{flushCount: 18, expected: true},
		{flushCount: 17, isRequested: true},
		{flushCount: 40, hasFailed: true},
		{flushCount: 39, expected: true},
		{flushCount: 3, expected: true},
		{flushCount: 1},
		{flushCount: 2},
	} {
		r.flushBytes = step.flushCount * unit
		r.flusher.finish(r.flusher.start(nil, r.Now()), r.Now(), !step.hasFailed)
		r.updateBacklog(step.isRequested)
		if r.CanFlushYield() != step.expected {
			t.Errorf("step %d: CanFlushYield is %t, expected %t", index, r.CanFlushYield(), step.expected)
		}
	}
}
