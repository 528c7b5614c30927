package query_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"ringlog/internal/memory"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/tail"
	"ringlog/internal/sched"
)

func TestReplayReservesMemoryForItsObjects(t *testing.T) {
	for objectCount, expectedBytes := range map[int]int64{1000: 0, 1100: 1 << 20, 8000: 0} {
		c := newTenantWithObjects(t, objectCount)
		reservation := memorytest.NewManager(t, smallLimitBytes).NewReservation(memory.Tail, testTenant)
		request := newLogRequest(`{service_name="old"}`, logs.Backward, 1)
		_, follower, err := tail.Resume(t.Context(), c.queriers[0].Services, request, tail.Cursor{Position: 1}, tail.Limits{ObjectReservation: reservation})
		mustSucceed(0, err)
		visit := func(tail.Batch) error { return nil }
		mustSucceed(0, follower.ReadRecords(t.Context(), visit))
		// The objects cannot be read, so the replay keeps its list.
		err = follower.ReadObjects(t.Context(), visit)
		isRefused := err != nil && strings.Contains(err.Error(), "no memory to list the objects")
		if isRefused != (objectCount == 8000) || reservation.GetBytes() != expectedBytes {
			t.Errorf("with %d objects, expected %d reserved bytes; actual %d and the error %v", objectCount, expectedBytes, reservation.GetBytes(), err)
		}
		reservation.Release()
	}
}

func TestFinishedReplayReleasesItsReservation(t *testing.T) {
	reservation := memorytest.NewManager(t, smallLimitBytes).NewReservation(memory.Tail, testTenant)
	if !reservation.TryGrow(1 << 10) {
		t.Fatal("the reservation was refused")
	}
	f := newFollowTestWithLimits(t, tail.Limits{ObjectReservation: reservation})
	f.resumeFollower()
	if f.requireLines(f.pushRange(0, 10, 1)...); reservation.GetBytes() != 0 {
		t.Errorf("the follower keeps %d bytes", reservation.GetBytes())
	}
}

// startBlockedTail opens a tail of the newest lineCount lines, and returns once the write of its first message blocks.
func startBlockedTail(t *testing.T, service *tail.Service, lineCount int) {
	t.Helper()
	search := newLogRequest(`{app="web"} | json`, logs.Backward, lineCount)
	opened, err := service.Open(t.Context(), tail.Request{Tenant: search.Tenant, Query: search.Query, Start: testStart, Limit: lineCount})
	if err != nil {
		t.Fatal(err)
	}
	isBlocked := make(chan struct{})
	var runner sync.WaitGroup
	t.Cleanup(runner.Wait)
	runner.Go(func() {
		defer opened.Close()
		signalBlocked := sync.OnceFunc(func() { close(isBlocked) })
		defer signalBlocked()
		err := opened.Run(t.Context(), func(tail.Message) error {
			signalBlocked()
			<-t.Context().Done()
			return context.Cause(t.Context())
		})
		if t.Context().Err() == nil {
			t.Errorf("the tail closed: %v", err)
		}
	})
	<-isBlocked
}

// newTailService returns the tails of a node of 256 MiB whose tenant has lineCount copies of line.
func newTailService(t *testing.T, line []byte, lineCount int) (*tail.Service, *memory.Manager) {
	c := newTestCluster(t, 3)
	for index := range int64(lineCount) {
		c.pushRuns(0, model.Run{Key: newKey("app", "web"), Entries: []model.Entry{{Timestamp: testStart + index, Line: line}}})
	}
	manager := memorytest.NewManager(t, memorytest.MinLimitBytes)
	return tail.New(tail.Config{Querier: c.queriers[0].Services, Memory: manager, Scheduler: sched.New(1)}), manager
}

func TestTailsOpenWhileOthersSendWideFirstEntries(t *testing.T) {
	// The lines of three tails take 13.7 of the 14 MiB for one tenant. With its labels, each entry has over 3 MiB.
	const lineCount = 3
	service, _ := newTailService(t, fmt.Appendf(nil, `{"payload":"%s"}`, strings.Repeat("x", 1_600_000)), lineCount)
	for range 3 {
		startBlockedTail(t, service, lineCount)
	}
}

func TestFirstEntryWithMegabytesOfLabelsIsReserved(t *testing.T) {
	const fieldCount, nameBytes = 3500, 1000
	var fields []string
	for index := range fieldCount {
		fields = append(fields, fmt.Sprintf(`"%x":1`, index))
	}
	service, manager := newTailService(t, fmt.Appendf(nil, `{"%s":{%s}}`, strings.Repeat("k", nameBytes), strings.Join(fields, ",")), 1)
	startBlockedTail(t, service, 1)
	if reservedBytes, _ := manager.GetUsage(memory.Tail); reservedBytes < fieldCount*nameBytes {
		t.Errorf("expected at least %d reserved bytes, actual %d", fieldCount*nameBytes, reservedBytes)
	}
}

func TestFollowerHoldsOnePageOfRecords(t *testing.T) {
	const recordCount, lineBytes = 12, 400_000
	for _, usedPartitionCount := range []int{1, partitionCount} {
		for pageBytes, maxHeldCount := range map[int64]int{lineBytes / 2: 1, 1 << 20: 2} {
			f := newFollowTestWithLimits(t, tail.Limits{GetPageBytes: func() int64 { return pageBytes }})
			for index := range recordCount {
				entry := model.Entry{Timestamp: testStart + int64(index), Line: []byte(strings.Repeat("x", lineBytes)), Arrival: f.arrival + f.getArrivalOffset()}
				f.pushRuns(index%usedPartitionCount, model.Run{Key: newKey("app", "web"), Entries: []model.Entry{entry}})
			}
			// The flush removes the unread records, so only those are visited that the follower held at the first visit.
			heldCount, flushOnce := 0, sync.OnceFunc(func() { f.flushAll(1 << 20) })
			err := f.follower.ReadRecords(t.Context(), func(batch tail.Batch) error {
				flushOnce()
				heldCount += len(batch.Entries)
				return nil
			})
			if heldCount == 0 || heldCount > maxHeldCount {
				t.Errorf("with pages of %d bytes the follower held %d records, and returned %v; expected 1 to %d", pageBytes, heldCount, err, maxHeldCount)
			}
			if lineCount := heldCount + len(mustSucceed(f.readLines())); lineCount != recordCount {
				t.Errorf("with pages of %d bytes the follower passed on %d lines; expected %d", pageBytes, lineCount, recordCount)
			}
		}
	}
}
