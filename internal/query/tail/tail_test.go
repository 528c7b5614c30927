package tail

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query/logs"
	"ringlog/internal/sched"
	"ringlog/internal/status"
)

const historyCapacity = maxGenerations * generationSize

var testKey = model.AppendStreamKey(nil, model.Labels{{Name: "app", Value: "a"}})

// newEntries returns entries with the timestamps from first on.
func newEntries(first, count int) []logs.StoredEntry {
	entries := make([]logs.StoredEntry, count)
	for index := range entries {
		entries[index] = logs.StoredEntry{Key: testKey, Entry: &model.Entry{Timestamp: int64(first + index), Line: []byte("line")}}
	}
	return entries
}

// fakeSource takes its records from readRecords, and has no objects.
type fakeSource struct {
	readRecords func() ([]logs.StoredEntry, error)
}

func (s fakeSource) ReadRecords(_ context.Context, visit Visitor) error {
	entries, err := s.readRecords()
	return cmp.Or(visit(Batch{Entries: entries}), err)
}

func (fakeSource) GetPosition() int64 { return 0 }

func (fakeSource) GetCursor(position int64) Cursor { return Cursor{Position: position} }

func (fakeSource) ReadObjects(context.Context, Visitor) error { return nil }

func newTestTail(t *testing.T, text string, source source) *Tail {
	query, err := logql.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	return New(Config{Scheduler: sched.New(1)}).newTail(Request{Query: query, IsResumable: true}, nil, source)
}

// runTail runs a tail for duration, and returns its error.
func runTail(t *testing.T, duration time.Duration, source source, send func(Message) error) error {
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	return newTestTail(t, `{app="a"}`, source).Run(ctx, send)
}

func TestEntriesThatASlowClientMissesAreReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entryCount, batchSize = 2 * historyCapacity, generationSize
		readCount := 0
		source := fakeSource{func() ([]logs.StoredEntry, error) {
			if readCount == entryCount {
				return nil, nil
			}
			readCount += batchSize
			return newEntries(readCount-batchSize, batchSize), nil
		}}
		sentCounts, isDropped, messageCount := make([]int, entryCount), make([]bool, entryCount), 0
		err := runTail(t, time.Hour, source, func(message Message) error {
			for _, entry := range message.Entries {
				sentCounts[entry.Timestamp]++
			}
			for _, stream := range message.Dropped {
				for _, timestamp := range stream.Timestamps {
					isDropped[timestamp] = true
				}
			}
			if messageCount++; messageCount%20 == 5 {
				time.Sleep(3 * maxClientWait)
			}
			return nil
		})
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Fatal(err)
		}
		unsentCount := 0
		for timestamp, count := range sentCounts {
			if count > 1 || (count == 0) != isDropped[timestamp] {
				t.Fatalf("entry %d was sent %d times, and dropped is %t", timestamp, count, isDropped[timestamp])
			}
			unsentCount += 1 - count
		}
		if unsentCount == 0 || unsentCount > entryCount/2 {
			t.Errorf("expected the client's pauses to drop a minority of %d entries, actual %d", entryCount, unsentCount)
		}
	})
}

func TestLargePushIsSentWholeToASteadyClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entryCount = 100_000
		unread := newEntries(0, entryCount)
		source := fakeSource{func() (entries []logs.StoredEntry, _ error) {
			entries, unread = unread, nil
			return entries, nil
		}}
		sentCount := 0
		err := runTail(t, time.Hour, source, func(message Message) error {
			sentCount += len(message.Entries)
			time.Sleep(maxClientWait / 2)
			return nil
		})
		if !errors.Is(err, context.DeadlineExceeded) || sentCount != entryCount {
			t.Errorf("expected %d entries, actual %d and the error %v", entryCount, sentCount, err)
		}
	})
}

func TestTailEndsWhenTheReportsOfDropsOverflow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readCount := 0
		source := fakeSource{func() ([]logs.StoredEntry, error) {
			readCount += 50_000
			return newEntries(readCount, 50_000), nil
		}}
		reportedCount := 0
		err := runTail(t, 24*time.Hour, source, func(message Message) error {
			for _, stream := range message.Dropped {
				reportedCount += len(stream.Timestamps)
			}
			time.Sleep(time.Minute)
			return nil
		})
		if expected := maxDroppedBytes/(timestampBytes+identityBytes) - 100; reportedCount < expected {
			t.Errorf("expected the %d waiting reports before the end, actual %d", expected, reportedCount)
		}
		if !errors.Is(err, errTooManyDropped) {
			t.Errorf("expected %v, actual %v", errTooManyDropped, err)
		}
	})
}

func TestTailOutlastsOnlyShortFailures(t *testing.T) {
	unavailable := status.Errorf(status.Unavailable, "no quorum")
	for outage, expected := range map[time.Duration]error{failureTimeout / 2: context.DeadlineExceeded, 2 * failureTimeout: unavailable} {
		synctest.Test(t, func(t *testing.T) {
			recovery := time.Now().Add(outage)
			source := fakeSource{func() ([]logs.StoredEntry, error) {
				if time.Now().Before(recovery) {
					return nil, unavailable
				}
				return nil, nil
			}}
			if actual := runTail(t, 3*failureTimeout, source, nil); !errors.Is(actual, expected) {
				t.Errorf("outage of %s: expected %v, actual %v", outage, expected, actual)
			}
		})
	}
}

func TestHistoryTellsApartWhatTheStoreDoes(t *testing.T) {
	known := newHistory(generationSize)
	for index, testCase := range []struct {
		entry    model.Entry
		expected entryStatus
	}{
		{model.Entry{}, entryIsNew},
		{model.Entry{Arrival: 1, Position: 1}, entryIsRepeated},
		{model.Entry{Timestamp: 1}, entryIsNew},
		{model.Entry{Origin: 1}, entryIsNew},
		{model.Entry{Occurrence: 1}, entryIsNew},
		{model.Entry{Line: []byte("a")}, entryIsNew},
		{model.Entry{Metadata: []byte("a")}, entryIsNew},
	} {
		stored := logs.StoredEntry{Key: testKey, Entry: &testCase.entry}
		id := computeEntryID(&logs.SourcedEntry{StoredEntry: stored, Identity: stored.HashIdentity()})
		if actual := known.getStatus(id); actual != testCase.expected {
			t.Errorf("case %d: expected %d, actual %d", index, testCase.expected, actual)
		}
		known.addEntry(id)
	}
}

func TestFewTenantsCannotTakeAllTails(t *testing.T) {
	service := New(Config{})
	for tenant, expected := range []int{MaxTailsPerTenant, 5, 1, 1, 1, 1, 1, 0} {
		actual := 0
		for service.acquireSlot(fmt.Sprint(tenant)) == nil {
			actual++
		}
		if actual != expected {
			t.Errorf("tenant %d: expected %d tails, actual %d", tenant, expected, actual)
		}
	}
	service.releaseSlot("0")
	if err := service.acquireSlot("1"); err != nil {
		t.Errorf("expected the released slot, actual %v", err)
	}
}

// replaySource replays pages once, and then has one batch of records in each poll, up to recordBatchCount.
type replaySource struct {
	pageCount, recordBatchCount int
	position, entryCount        atomic.Int64
}

const replayBatchSize = 20_000

func (s *replaySource) newBatch(isReplay bool) Batch {
	return Batch{Entries: newEntries(int(s.entryCount.Add(replayBatchSize))-replayBatchSize, replayBatchSize), IsReplay: isReplay}
}

func (*replaySource) GetCursor(position int64) Cursor { return Cursor{Position: position} }

func (s *replaySource) GetPosition() int64 { return s.position.Load() }

func (s *replaySource) ReadObjects(_ context.Context, visit Visitor) error {
	for s.position.Load() < int64(s.pageCount) {
		if err := visit(s.newBatch(true)); err != nil {
			return err
		}
		s.position.Add(1)
	}
	return nil
}

func (s *replaySource) ReadRecords(_ context.Context, visit Visitor) error {
	if s.position.Load() < int64(s.pageCount) || s.recordBatchCount == 0 {
		return nil
	}
	s.recordBatchCount--
	return visit(s.newBatch(false))
}

func TestReplayWaitsForTheClientAndAdvancesThePosition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &replaySource{pageCount: 5, recordBatchCount: 2}
		sentCount, droppedCount, positions := 0, 0, map[int64]bool{}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		resumed := newTestTail(t, `{app="a"}`, source)
		resumed.isResuming = true
		err := resumed.Run(ctx, func(message Message) error {
			sentCount += len(message.Entries)
			droppedCount += len(message.Dropped)
			positions[message.Position] = true
			time.Sleep(failureTimeout / 4)
			return nil
		})
		if expected := 7 * replayBatchSize; !errors.Is(err, context.DeadlineExceeded) || sentCount != expected || droppedCount != 0 {
			t.Errorf("expected %d entries, actual %d, %d reports of drops and the error %v", expected, sentCount, droppedCount, err)
		}
		if len(positions) < source.pageCount {
			t.Errorf("expected a position for each of %d pages, actual %v", source.pageCount, positions)
		}
	})
}

func TestConnectedTailThatIsBehindDropsOnlyForAStalledClient(t *testing.T) {
	for messageTime, expectsDrops := range map[time.Duration]bool{maxClientWait * 3 / 4: false, 5 * maxClientWait: true} {
		synctest.Test(t, func(t *testing.T) {
			sentCount, droppedCount := 0, 0
			err := runTail(t, time.Hour, &replaySource{pageCount: 5, recordBatchCount: 2}, func(message Message) error {
				sentCount += len(message.Entries)
				for _, stream := range message.Dropped {
					droppedCount += len(stream.Timestamps)
				}
				time.Sleep(messageTime)
				return nil
			})
			if !errors.Is(err, context.DeadlineExceeded) || sentCount+droppedCount != 7*replayBatchSize || (droppedCount > 0) != expectsDrops {
				t.Errorf("%s for each message: %d entries were sent and %d dropped, with the error %v", messageTime, sentCount, droppedCount, err)
			}
		})
	}
}

func TestPipelineStopsWhenTheClientHasLeft(t *testing.T) {
	entries := newEntries(0, 1)
	entries[0].Line = []byte(strings.Repeat("x", 1_000_000) + "Q")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// The pattern takes minutes for this line.
	opened := newTestTail(t, `{app="a"} | regexp "(?P<field>`+strings.Repeat("(?:.?){1000}", 5)+`)Q"`, fakeSource{func() ([]logs.StoredEntry, error) {
		time.AfterFunc(100*time.Millisecond, cancel)
		return entries, nil
	}})
	outcome := make(chan error, 1)
	go func() { outcome <- opened.Run(ctx, func(Message) error { return nil }) }()
	select {
	case err := <-outcome:
		if !errors.Is(err, context.Canceled) {
			t.Errorf("expected %v, actual %v", context.Canceled, err)
		}
	case <-time.After(20 * time.Second):
		t.Error("the tail still runs 20 s after its client has left")
	}
}
