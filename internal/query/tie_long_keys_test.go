package query_test

import (
	"fmt"
	"strings"
	"testing"

	"ringlog/internal/knownbug"
	"ringlog/internal/model"
	"ringlog/internal/query/logs"
	"ringlog/internal/status"
)

func newLongKey(number int) model.StreamKey {
	return newKey("app", "web", "long", fmt.Sprintf("%04d%s", number, strings.Repeat("x", 48<<10)))
}

// flushTies stores lines with the numbers from first to before end and the timestamp testStart in one object.
func (c *testCluster) flushTies(key model.StreamKey, first, end int) {
	run := model.Run{Key: key}
	for number := first; number < end; number++ {
		run.Entries = append(run.Entries, model.Entry{Timestamp: testStart, Arrival: int64(number), Line: fmt.Appendf(nil, "%d", number)})
	}
	c.pushRuns(0, run)
	c.flushPartition(0, 0)
}

// querySkippedTie returns the error of a query for the entry that follows skip others. It fails the test if the result is wrong.
func (c *testCluster) querySkippedTie(direction logs.Direction, skip, expectedNumber int) error {
	request := newLogRequest(`{app="web"}`, direction, 1)
	request.TimeRange, request.Skip = model.TimeRange{Min: testStart, Max: testStart}, skip
	result, err := c.queriers[0].Logs.QueryLogs(c.t.Context(), request)
	if err == nil && (len(result.Entries) != 1 || result.Entries[0].Line != fmt.Sprint(expectedNumber)) {
		c.t.Errorf("direction %v: the result has %d entries, expected only the line %d", direction, len(result.Entries), expectedNumber)
	}
	return err
}

func TestTiesOfFewStreamsWithLongKeysAreMergedFromManyBlocks(t *testing.T) {
	const streamCount, objectCount, linesPerObject, skip = 3, 120, 3, 200
	c := newSmallCluster(t)
	for index := range objectCount {
		c.flushTies(newLongKey(index*streamCount/objectCount), index*linesPerObject, (index+1)*linesPerObject)
	}
	for direction, expectedNumber := range map[logs.Direction]int{logs.Forward: skip, logs.Backward: objectCount*linesPerObject - 1 - skip} {
		if err := c.querySkippedTie(direction, skip, expectedNumber); err != nil {
			t.Errorf("direction %v: %v", direction, err)
		}
	}
}

func TestTiesOfManyStreamsWithLongKeysAreMerged(t *testing.T) {
	const streamCount, linesPerStream, skip = 120, 3, 200
	c := newSmallCluster(t)
	for index := range streamCount {
		c.flushTies(newLongKey(index), index*linesPerStream, (index+1)*linesPerStream)
	}
	knownbug.Expect(t, "Paging through ties with long labels can get 400", func() error {
		err := c.querySkippedTie(logs.Forward, skip, skip)
		if err != nil && status.GetCode(err) != status.InvalidArgument {
			t.Errorf("the query failed with %v, expected status 400 or success", err)
		}
		return err
	})
}
