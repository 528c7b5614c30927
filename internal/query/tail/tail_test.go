package tail

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query/logs"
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
	return cmp.Or(visit(entries, false), err)
}

func (fakeSource) GetPosition() int64 { return 0 }

func (fakeSource) ReadObjects(context.Context, Visitor) error { return nil }

func (fakeSource) FindFirstCopies(context.Context, []logs.StoredEntry) ([]logs.StoredEntry, error) {
	return nil, nil
}

// runTail runs a tail for duration, and returns its error.
func runTail(t *testing.T, duration time.Duration, source source, send func(Message) error) error {
	query, err := logql.Parse(`{app="a"}`)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	return New(Config{}).newTail(Request{Query: query}, nil, source).Run(ctx, send)
}

func TestNoEntryIsSentTwiceOrOmittedSilently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entryCount, batchSize = 2 * historyCapacity, generationSize
		random, readCount := rand.New(rand.NewPCG(1, 2)), 0
		source := fakeSource{func() ([]logs.StoredEntry, error) {
			if readCount == entryCount {
				return nil, nil
			}
			readCount += batchSize
			// The copies are of any age, so the history has evicted some of them.
			return append(newEntries(readCount-batchSize, batchSize), newEntries(random.IntN(readCount-100), 100)...), nil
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
			if count > 1 || count == 0 && !isDropped[timestamp] {
				t.Fatalf("entry %d was sent %d times, and dropped is %t", timestamp, count, isDropped[timestamp])
			}
			unsentCount += 1 - count
		}
		if unsentCount == 0 || unsentCount > entryCount/2 {
			t.Errorf("expected the client's pauses to drop a minority of %d entries, actual %d", entryCount, unsentCount)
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
		if expected := maxDroppedBytes/timestampBytes - 100; reportedCount < expected {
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
	known := newHistory(nil)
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
		id := computeEntryID(logs.StoredEntry{Key: testKey, Entry: &testCase.entry})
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

// storedSource is a fakeSource whose store has entries.
type storedSource struct {
	fakeSource
	stored []logs.StoredEntry
}

func (s storedSource) FindFirstCopies(context.Context, []logs.StoredEntry) ([]logs.StoredEntry, error) {
	return s.stored, nil
}

func TestLateEntriesAreSentAndResentOnesAreNotReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := newEntries(0, 2*historyCapacity)
		late := logs.StoredEntry{Key: testKey, Entry: &model.Entry{Timestamp: 5, Line: []byte("late"), Arrival: 1}}
		resent := logs.StoredEntry{Key: testKey, Entry: &model.Entry{Timestamp: 6, Line: []byte("line"), Arrival: 1}}
		reads := [][]logs.StoredEntry{first, {late, resent}}
		source := storedSource{stored: []logs.StoredEntry{first[5], late, first[6]}}
		source.readRecords = func() (entries []logs.StoredEntry, _ error) {
			if len(reads) > 0 {
				entries = reads[0]
				reads = reads[1:]
			}
			return entries, nil
		}
		sentCounts, droppedCount := map[string]int{}, 0
		err := runTail(t, time.Minute, source, func(message Message) error {
			for _, entry := range message.Entries {
				sentCounts[entry.Line]++
			}
			droppedCount += len(message.Dropped)
			return nil
		})
		if !errors.Is(err, context.DeadlineExceeded) || sentCounts["line"] != len(first) || sentCounts["late"] != 1 || droppedCount != 0 {
			t.Errorf("expected %d lines and one late line; actual %v, %d drops and error %v", len(first), sentCounts, droppedCount, err)
		}
	})
}
