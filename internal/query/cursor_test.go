package query_test

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/query/logs"
	"ringlog/internal/quorum"
	"ringlog/internal/slowtest"
	"ringlog/internal/status"
)

// readPage returns the lines of request, and sets its cursor to that of the result, as a client would through its text.
func (c *testCluster) readPage(request *logs.Request) (lines []string, _ error) {
	c.t.Helper()
	result, err := c.queriers[0].Logs.QueryLogs(c.t.Context(), *request)
	if err != nil {
		return nil, err
	}
	if request.Cursor, request.Rewind = nil, false; result.Cursor != nil {
		request.Cursor = mustSucceed(logs.ParseCursor(result.Cursor.String()))
	}
	for _, entry := range result.Entries {
		lines = append(lines, entry.Line)
	}
	return lines, nil
}

// skipEntries returns request with the cursor that follows its first count entries, which it reads in pages of pageLength.
func (c *testCluster) skipEntries(request logs.Request, count, pageLength int) logs.Request {
	c.t.Helper()
	for page := request; count > 0; count -= page.Limit {
		page.Limit = min(count, pageLength)
		if lines, err := c.readPage(&page); err != nil || len(lines) != page.Limit {
			c.t.Fatalf("%+v: actual %d entries and error %v, expected a full page", page, len(lines), err)
		}
		request.Cursor = page.Cursor
	}
	return request
}

// newTiedPush returns an attempt of the push with the number origin, which has three lines "origin.index" at one timestamp.
func newTiedPush(key model.StreamKey, origin, arrival int) model.Run {
	run := model.Run{Key: key}
	for index := range 3 {
		run.Entries = append(run.Entries, model.Entry{
			Timestamp: testStart, Origin: uint64(origin), Arrival: int64(arrival), Position: uint32(index),
			Line: fmt.Appendf(nil, "%03d.%d", origin, index),
		})
	}
	return run
}

func TestPushesBetweenPagesShiftNoPage(t *testing.T) {
	for _, direction := range []logs.Direction{logs.Forward, logs.Backward} {
		c, key := newSmallCluster(t), newKey("app", "web")
		var stored, actual []string
		addPush := func() {
			number := 1 + len(stored)/3
			run := newTiedPush(key, number, number)
			// The first push is also resent each time.
			c.pushRuns(number%partitionCount, run)
			c.pushRuns(0, newTiedPush(key, 1, number))
			for _, entry := range run.Entries {
				stored = append(stored, string(entry.Line))
			}
		}
		for range 10 {
			addPush()
		}
		expected := slices.Clone(stored)
		request := newLogRequest(`{app="web"} | line_format "{{ __line__ }} {{ unixEpochNanos now }}"`, direction, 4)
		times := map[string]bool{}
		for {
			for _, line := range mustSucceed(c.readPage(&request)) {
				text, currentTime, _ := strings.Cut(line, " ")
				actual, times[currentTime] = append(actual, text), true
			}
			if request.Cursor == nil {
				break
			}
			if addPush(); len(actual)%12 == 0 {
				c.flushAll(0)
			}
		}
		if slices.Reverse(expected); direction == logs.Forward {
			expected = stored
		}
		if !slices.Equal(actual, expected) || len(times) != 1 {
			t.Errorf("direction %d: actual lines %q with %d values of now, expected %q with one", direction, actual, len(times), expected)
		}
	}
}

// TestCursorReportsEachMoveOfAnEntry lets failed attempts, which precede their retries, enter and leave the answers at random.
func TestCursorReportsEachMoveOfAnEntry(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const pushCount = 40
	c, random := newSmallCluster(t), rand.New(rand.NewPCG(1, 2))
	keys := []model.StreamKey{newKey("app", "web"), newKey("app", "web", "long", strings.Repeat("x", 300))}
	for _, origin := range []int{5, 22, pushCount - 1, pushCount} {
		c.pushRuns(0, newTiedPush(keys[origin%2], origin, origin/10))
	}
	failedRecords := maps.Clone(c.records)
	for origin := 1; origin <= pushCount; origin++ {
		c.pushRuns(1, newTiedPush(keys[origin%2], origin, 10*origin))
		// These make a collector discard ties.
		c.pushRuns(1, newTiedPush(keys[origin%2], pushCount+origin, 5))
	}
	toggleRecord := func(key quorum.RecordKey) {
		if _, isListed := c.records[key]; isListed {
			delete(c.records, key)
		} else {
			c.records[key] = failedRecords[key]
		}
	}
	failedKeys := slices.SortedFunc(maps.Keys(failedRecords), func(a, b quorum.RecordKey) int { return model.CompareIDs(a.ID, b.ID) })
	c.flushPartition(1, 0)
	var conflictCount, successCount int
	for range 60 {
		request := newLogRequest(`{app="web"}`, choose(random, logs.Forward, logs.Backward), choose(random, 7, 25, 100))
		lines, err := c.readPage(&request)
		for changeIndex := choose(random, 0, 0, 1, 5); err == nil && request.Cursor != nil; changeIndex-- {
			if changeIndex == 0 {
				c.withLock(func() { toggleRecord(choose(random, failedKeys...)) })
			}
			var page []string
			if page, err = c.readPage(&request); err != nil && status.GetCode(err) == status.Conflict && changeIndex == 0 {
				conflictCount++
				lines, request.Rewind, err = nil, true, nil
			} else if changeIndex == 0 {
				successCount++
			}
			lines = append(lines, page...)
		}
		if slices.Sort(lines); err != nil || len(lines) != 6*pushCount || len(slices.Compact(lines)) != 6*pushCount {
			t.Fatalf("%+v: actual lines %q and error %v, expected each of %d lines once", request, lines, err, 6*pushCount)
		}
	}
	if conflictCount == 0 || successCount == 0 {
		t.Errorf("%d changes gave a conflict and %d did not, expected both", conflictCount, successCount)
	}
}

func TestCursorIsSmallForLongKeysWithOnePrefix(t *testing.T) {
	c := newSmallCluster(t)
	for origin := 1; origin <= 3; origin++ {
		c.pushRuns(0, newTiedPush(newKey("app", "web", "long", fmt.Sprint(strings.Repeat("x", 40<<10), origin)), origin, 1))
	}
	for direction, expected := range map[logs.Direction]string{logs.Forward: "002.1 002.2 003.0", logs.Backward: "002.1 002.0 001.2"} {
		request := c.skipEntries(newLogRequest(`{app="web"}`, direction, 3), 4, 2)
		if length := len(request.Cursor.String()); length > 450 {
			t.Errorf("direction %d: the cursor has %d bytes, expected at most 450", direction, length)
		}
		if actual := strings.Join(mustSucceed(c.readPage(&request)), " "); actual != expected {
			t.Errorf("direction %d: actual lines %q, expected %q", direction, actual, expected)
		}
	}
}

func TestCursorOfAnotherRequestIsRefused(t *testing.T) {
	c := newSmallCluster(t)
	c.pushNumberedLines(2, 2)
	for name, change := range map[string]func(*logs.Request){
		"tenant":    func(r *logs.Request) { r.Tenant = "other" },
		"query":     func(r *logs.Request) { r.Query = newLogRequest(`{app="web"} |= "l"`, logs.Forward, 1).Query },
		"start":     func(r *logs.Request) { r.TimeRange.Min-- },
		"end":       func(r *logs.Request) { r.TimeRange.Max++ },
		"direction": func(r *logs.Request) { r.Direction = logs.Backward },
		"interval":  func(r *logs.Request) { r.Interval = time.Second },
	} {
		request := c.skipEntries(newLogRequest(`{app="web"}`, logs.Forward, 1), 1, 1)
		change(&request)
		if _, err := c.readPage(&request); err == nil || status.GetCode(err) != status.InvalidArgument {
			t.Errorf("another %s: actual error %v, expected status 400", name, err)
		}
	}
}

func TestForgedCursorCausesNoServerError(t *testing.T) {
	slowtest.SkipIfShort(t)
	c, random := newSmallCluster(t), rand.New(rand.NewPCG(3, 4))
	c.pushRuns(0, newTiedPush(newKey("app", "web"), 1, 1), newTiedPush(newLongKey(0), 2, 2))
	c.runInEachState(func(state string) {
		for range 100 {
			request := c.skipEntries(newLogRequest(`{app="web"}`, choose(random, logs.Forward, logs.Backward), 5), 1+random.IntN(5), 5)
			data := mustSucceed(base64.RawURLEncoding.DecodeString(request.Cursor.String()))
			data = data[:len(data)-crc32.Size]
			data[random.IntN(min(len(data), 80))] = choose(random, 0, 0x7f, 0xff, byte(random.Uint32()))
			data = data[:choose(random, len(data), len(data), random.IntN(len(data)))]
			data = binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
			var err error
			if request.Cursor, err = logs.ParseCursor(base64.RawURLEncoding.EncodeToString(data)); err != nil {
				continue
			}
			if _, err = c.readPage(&request); err != nil && status.GetCode(err) >= status.Internal {
				t.Fatalf("%s: the cursor %x gave the error %v", state, data, err)
			}
		}
	})
}
