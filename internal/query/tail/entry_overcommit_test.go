package tail

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/logql"
	"ringlog/internal/memory"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/query/logs"
	"ringlog/internal/sched"
	"ringlog/internal/status"
)

const wideEntryCount = 3

// holdingTail is a tail that holds 4.5 of its tenant's 14 MiB while it sends wideEntryCount entries of 5 MB.
type holdingTail struct {
	tail                    *Tail
	sentCount, droppedCount int
	err                     error
	runTime                 time.Duration
}

// openHoldingTails returns three tails. They hold their memory for a list of objects if isResumed, and otherwise for a backlog.
func openHoldingTails(t *testing.T, manager *memory.Manager, isResumed bool) (tails []*holdingTail) {
	service := New(Config{Memory: manager, Scheduler: sched.New(1)})
	query, err := logql.Parse(`{app="a"}`)
	if err != nil {
		t.Fatal(err)
	}
	for range 3 {
		entries := newEntries(0, wideEntryCount)
		for _, entry := range entries {
			entry.Line = []byte(strings.Repeat("x", 5_000_000))
		}
		request := Request{Tenant: "a", Query: query}
		var backlog []logs.StoredEntry
		if isResumed {
			request.ResumeFrom = "cursor"
		} else {
			backlog, entries = entries, nil
		}
		opened := service.newTail(request, backlog, fakeSource{func() (batch []logs.StoredEntry, _ error) {
			batch, entries = entries, nil
			return batch, nil
		}})
		held := opened.reservation
		if isResumed {
			held = manager.NewReservation(memory.Tail, request.Tenant)
			opened.objectReservation = held
		}
		if err := service.acquireSlot(request.Tenant); err != nil || !held.TryGrow(9<<19) {
			t.Fatalf("the tail did not open; the error of acquireSlot is %v", err)
		}
		tails = append(tails, &holdingTail{tail: opened})
	}
	return tails
}

// startClient runs the tail until ctx ends. The client takes readTime for each message.
func (h *holdingTail) startClient(ctx context.Context, readTime time.Duration) {
	go func() {
		defer h.tail.Close()
		start := time.Now()
		defer func() { h.runTime = time.Since(start) }()
		h.err = h.tail.Run(ctx, func(message Message) error {
			h.sentCount += len(message.Entries)
			h.droppedCount += len(message.Dropped)
			select {
			case <-time.After(readTime):
			case <-ctx.Done():
			}
			return nil
		})
	}()
	time.Sleep(2 * pollInterval)
	synctest.Wait()
}

func TestTailsThatHoldAllMemorySendTheirLargeEntries(t *testing.T) {
	for _, isResumed := range []bool{false, true} {
		t.Run(fmt.Sprintf("isResumed=%t", isResumed), func(t *testing.T) {
			manager := memorytest.NewManager(t, memorytest.MinLimitBytes)
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				tails := openHoldingTails(t, manager, isResumed)
				for _, opened := range tails {
					opened.startClient(ctx, time.Second)
				}
				time.Sleep(failureTimeout / 2)
				cancel()
				synctest.Wait()
				for index, opened := range tails {
					if opened.sentCount != wideEntryCount {
						t.Errorf("tail %d sent %d entries; expected %d", index, opened.sentCount, wideEntryCount)
					}
				}
				if reservedBytes, _ := manager.GetUsage(memory.Tail); reservedBytes != 0 {
					t.Errorf("the closed tails hold %d bytes", reservedBytes)
				}
			})
		})
	}
}

func TestResumingTailWithoutMemoryForAnEntryClosesAndDropsNothing(t *testing.T) {
	manager := memorytest.NewManager(t, memorytest.MinLimitBytes)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		stalledContext, cancelStalled := context.WithCancel(ctx)
		defer cancelStalled()
		tails := openHoldingTails(t, manager, true)
		stalled, refused, later := tails[0], tails[1], tails[2]
		stalled.startClient(stalledContext, time.Hour)
		refused.startClient(ctx, 0)
		time.Sleep(failureTimeout)
		synctest.Wait()
		if status.GetCode(refused.err) != status.Unavailable || refused.sentCount != 0 || refused.droppedCount != 0 {
			t.Errorf("expected Unavailable without entries or drops; actual %v, %d entries and %d drops", refused.err, refused.sentCount, refused.droppedCount)
		}
		if refused.runTime < failureTimeout {
			t.Errorf("the tail closed after %s; expected at least %s", refused.runTime, failureTimeout)
		}
		cancelStalled()
		synctest.Wait()
		// competitor takes the memory of the closed tails, so that later needs the overcommit too.
		competitor := manager.NewReservation(memory.Tail, "a")
		defer competitor.Release()
		if !competitor.TryGrow(9 << 20) {
			t.Fatal("the closed tails still hold memory")
		}
		if later.startClient(ctx, 0); later.sentCount != wideEntryCount {
			t.Errorf("after the stalled tail closed, a tail sent %d entries; expected %d", later.sentCount, wideEntryCount)
		}
	})
}
