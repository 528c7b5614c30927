package query_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"ringlog/internal/knownbug"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
	"ringlog/internal/query/logs"
)

func TestQueryForAVeryLongLineAllocatesLessThanTheMemoryLimit(t *testing.T) {
	if memorytest.RerunInOwnProcess(t) {
		return
	}
	queryLine := func(lineBytes int) error {
		c, line := newSmallCluster(t), make([]byte, lineBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(line)
		c.pushRuns(0, model.Run{Key: newKey("app", "web"), Entries: []model.Entry{{Timestamp: testStart + 1, Line: line}}})
		c.flushAll(0)
		var result logs.Result
		allocatedBytes := memorytest.MeasureAllocatedBytes(t, func() {
			result = mustSucceed(c.queriers[0].Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"}`, logs.Forward, 1)))
		})
		if len(result.Entries) != 1 || result.Entries[0].Line != string(line) {
			t.Fatalf("the result has %d entries, expected the line of %d bytes", len(result.Entries), lineBytes)
		}
		if allocatedBytes > smallLimitBytes {
			return fmt.Errorf("a query for a line of %d bytes allocates %d, expected at most %d", lineBytes, allocatedBytes, smallLimitBytes)
		}
		return nil
	}
	mustSucceed(0, queryLine(smallLimitBytes/64))
	// No push stores such a line now, but an earlier release or a node with more memory may have.
	knownbug.Expect(t, "Very long lines can exceed the memory limit", "allocates",
		func() error { return queryLine(smallLimitBytes / 8) })
}
