package query_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/wire"
	"ringlog/internal/slowtest"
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
	request.TimeRange = model.TimeRange{Min: testStart, Max: testStart}
	request = c.skipEntries(request, skip, 50)
	result, err := c.queriers[0].Logs.QueryLogs(c.t.Context(), request)
	if err == nil && (len(result.Entries) != 1 || result.Entries[0].Line != fmt.Sprint(expectedNumber)) {
		c.t.Errorf("direction %v: the result has %d entries, expected only the line %d", direction, len(result.Entries), expectedNumber)
	}
	return err
}

func TestTiesOfFewStreamsWithLongKeysAreMergedFromManyBlocks(t *testing.T) {
	slowtest.SkipIfShort(t)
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
	if err := c.querySkippedTie(logs.Forward, skip, skip); err != nil {
		t.Error(err)
	}
}

func TestTiesWithLongKeysKeepTheirOrderAcrossPages(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const streamCount, lineCount, pageLength = 120, 2 * 120, 23
	c, random := newSmallCluster(t), rand.New(rand.NewPCG(1, 2))
	pushLine := func(number int) {
		entry := model.Entry{Timestamp: testStart, Arrival: int64(number), Line: fmt.Appendf(nil, "%d", number)}
		c.pushRuns(0, model.Run{Key: newLongKey(number * streamCount / lineCount), Entries: []model.Entry{entry}})
	}
	// Each object has distant streams and a copy. The last lines stay unflushed.
	for index, number := range random.Perm(lineCount) {
		pushLine(number)
		if index%3 == 0 && index < lineCount-5 {
			pushLine(random.IntN(lineCount))
			c.flushPartition(0, 0)
		}
	}
	for skip := 1; skip < lineCount; skip += pageLength {
		direction := []logs.Direction{logs.Forward, logs.Backward}[skip%2]
		request := newLogRequest(`{app="web"}`, direction, pageLength)
		request.TimeRange = model.TimeRange{Min: testStart, Max: testStart}
		request = c.skipEntries(request, skip, 50)
		entries := mustSucceed(c.queriers[0].Logs.QueryLogs(t.Context(), request)).Entries
		if expected := min(pageLength, lineCount-skip); len(entries) != expected {
			t.Fatalf("skip=%d: the page has %d entries, expected %d", skip, len(entries), expected)
		}
		for index, entry := range entries {
			expected := skip + index
			if direction == logs.Backward {
				expected = lineCount - 1 - expected
			}
			if entry.Line != fmt.Sprint(expected) {
				t.Fatalf("skip=%d: entry %d is the line %s, expected %d", skip, index, entry.Line, expected)
			}
		}
	}
}

// flushInterleavedTies stores 8 streams with long keys in each object. The keys of any two objects alternate, and each line is
// the index of its stream in the order of keys.
func (c *testCluster) flushInterleavedTies(objectCount int) {
	for object := range objectCount {
		var runs []model.Run
		for number := object; number < 8*objectCount; number += objectCount {
			runs = append(runs, model.Run{Key: newLongKey(number), Entries: []model.Entry{{Timestamp: testStart, Line: fmt.Appendf(nil, "%d", number)}}})
		}
		c.pushRuns(0, runs...)
		c.flushPartition(0, 0)
	}
}

func TestPagesOfAlternatingStreamsWithLongKeysFitInMemory(t *testing.T) {
	const objectCount, skip = 20, 80
	c := newSmallCluster(t)
	c.flushInterleavedTies(objectCount)
	for direction, expectedNumber := range map[logs.Direction]int{logs.Forward: skip, logs.Backward: 8*objectCount - 1 - skip} {
		if err := c.querySkippedTie(direction, skip, expectedNumber); err != nil {
			t.Errorf("direction %v: %v", direction, err)
		}
	}
}

func TestTiesAreMergedFromBlocksWhoseOtherKeysExceedTheMemory(t *testing.T) {
	if memorytest.RerunInOwnProcess(t) {
		return
	}
	const objectCount, skip = 20, 5
	c := newSmallCluster(t)
	// Each stream has a line in each object, in a block with 8 long keys. Each line also has a later copy in another object.
	for object := range 2 * objectCount {
		var runs []model.Run
		for number := range 8 {
			line := fmt.Appendf(nil, "%d", number*objectCount+object%objectCount)
			runs = append(runs, model.Run{Key: newLongKey(number), Entries: []model.Entry{{Timestamp: testStart, Arrival: int64(object), Line: line}}})
		}
		c.pushRuns(0, runs...)
		c.flushPartition(0, 0)
	}
	for direction, expectedNumber := range map[logs.Direction]int{logs.Forward: skip, logs.Backward: 8*objectCount - 1 - skip} {
		if err := c.querySkippedTie(direction, skip, expectedNumber); err != nil {
			t.Errorf("direction %v: %v", direction, err)
		}
	}

	// The merge reads each block when it opens it, so the last read sees the keys of all other open blocks. They have 15 MiB.
	request := c.newSkippedTieRequest(skip)
	var mutex sync.Mutex
	initialBytes, peakBytes := memorytest.MeasureLiveBytes(t), int64(0)
	c.store.SetHook(func(_ context.Context, _ bucket.Operation, _ string, run func() error) error {
		mutex.Lock()
		defer mutex.Unlock()
		peakBytes = max(peakBytes, memorytest.MeasureLiveBytes(t))
		return run()
	})
	mustSucceed(c.queriers[0].Logs.QueryLogs(t.Context(), request))
	mutex.Lock()
	defer mutex.Unlock()
	if maxBytes := 2 * wire.GetMaxResultBytes(c.queriers[0].config.Memory); peakBytes == 0 || peakBytes-initialBytes > maxBytes {
		t.Errorf("the live heap grew from %d to %d bytes during the reads, expected a growth of at most %d", initialBytes, peakBytes, maxBytes)
	}
}
