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
)

// wideTail is a tail whose source has two lines with 8 MB of labels each, and then an ordinary one.
type wideTail struct {
	sentCount, droppedCount int
	stop                    func()
}

// startWideTail returns a tail whose client takes readTime for each message.
func startWideTail(t *testing.T, service *Service, tenant string, readTime time.Duration) *wideTail {
	var fields []string
	for index := range 8000 {
		fields = append(fields, fmt.Sprintf(`"%x":1`, index))
	}
	entries := newEntries(0, 3)
	entries[0].Line = fmt.Appendf(nil, `{"%s":{%s}}`, strings.Repeat("k", 1000), strings.Join(fields, ","))
	entries[1].Line = entries[0].Line
	query, err := logql.Parse(`{app="a"} | json`)
	if err != nil {
		t.Fatal(err)
	}
	opened := service.newTail(Request{Tenant: tenant, Query: query}, nil, fakeSource{func() (batch []logs.StoredEntry, _ error) {
		batch, entries = entries, nil
		return batch, nil
	}})
	ctx, cancel := context.WithCancel(t.Context())
	opened.Disconnect = cancel
	started := &wideTail{stop: func() { cancel(); synctest.Wait() }}
	go func() {
		defer opened.Close()
		_ = opened.Run(ctx, func(message Message) error {
			started.sentCount += len(message.Entries)
			for _, stream := range message.Dropped {
				started.droppedCount += len(stream.Timestamps)
			}
			select {
			case <-time.After(readTime):
			case <-ctx.Done():
			}
			return nil
		})
	}()
	return started
}

func TestEntriesLargerThanTheQueueAreReservedUntilTheyAreSent(t *testing.T) {
	manager := memorytest.NewManager(t, memorytest.MinLimitBytes)
	synctest.Test(t, func(t *testing.T) {
		service := New(Config{Memory: manager, Scheduler: sched.New(1)})
		var tails []*wideTail
		start := func(tenant string, readTime time.Duration) *wideTail {
			if err := service.acquireSlot(tenant); err != nil {
				t.Fatal(err)
			}
			tails = append(tails, startWideTail(t, service, tenant, readTime))
			time.Sleep(2 * entryMemoryTimeout)
			synctest.Wait()
			return tails[len(tails)-1]
		}
		start("stalled", time.Hour)
		start("stalled", time.Hour)
		sibling, other := start("stalled", time.Millisecond), start("other", time.Millisecond)
		// 14 MiB are for the tails of one tenant.
		if sibling.sentCount != 1 || sibling.droppedCount != 2 {
			t.Errorf("beside its tenant's stalled tails, a tail sent %d entries and dropped %d; expected 1 and 2", sibling.sentCount, sibling.droppedCount)
		}
		if other.sentCount != 3 {
			t.Errorf("the tail of another tenant sent %d entries; expected 3", other.sentCount)
		}
		for _, started := range tails {
			started.stop()
		}
		if reservedBytes, _ := manager.GetUsage(memory.Tail); reservedBytes != 0 {
			t.Errorf("the closed tails hold %d bytes", reservedBytes)
		}
	})
}

func TestWaitsForEntryMemoryShareOneTimeoutInAPoll(t *testing.T) {
	manager := memorytest.NewManager(t, memorytest.MinLimitBytes)
	synctest.Test(t, func(t *testing.T) {
		const entryBytes = 8 << 20
		service := New(Config{Memory: manager, Scheduler: sched.New(1)})
		query, err := logql.Parse(`{app="a"}`)
		if err != nil {
			t.Fatal(err)
		}
		current := &poll{tail: service.newTail(Request{Tenant: "a", Query: query}, nil, fakeSource{})}
		// Each entry waits for a slow client of another tail.
		for index, expectedIsGranted := range []bool{true, false} {
			holder := manager.NewReservation(memory.Tail, "a")
			if !holder.TryGrow(entryBytes) {
				t.Fatal("the memory for tails is not free")
			}
			time.AfterFunc(entryMemoryTimeout*2/3, holder.Release)
			next := &entryMemory{reservation: manager.NewReservation(memory.Tail, "a"), requiredBytes: entryBytes}
			if isGranted, err := current.waitForEntryMemory(t.Context(), next); isGranted != expectedIsGranted || err != nil {
				t.Errorf("entry %d: isGranted is %t with the error %v, expected %t", index, isGranted, err, expectedIsGranted)
			}
			next.Release()
		}
		time.Sleep(entryMemoryTimeout)
	})
}

func TestStalledTailsOfSeveralTenantsMakeNoOtherTailDropEntries(t *testing.T) {
	manager := memorytest.NewManager(t, memorytest.MinLimitBytes)
	synctest.Test(t, func(t *testing.T) {
		service := New(Config{Memory: manager, Scheduler: sched.New(1)})
		var last *wideTail
		for index, readTime := range []time.Duration{time.Hour, time.Hour, time.Hour, time.Millisecond} {
			tenant := fmt.Sprint("tenant-", index)
			if err := service.acquireSlot(tenant); err != nil {
				t.Fatal(err)
			}
			last = startWideTail(t, service, tenant, readTime)
			defer last.stop()
			time.Sleep(2 * entryMemoryTimeout)
			synctest.Wait()
		}
		if last.sentCount != 3 {
			t.Errorf("the tail with a fast client sent %d entries and dropped %d", last.sentCount, last.droppedCount)
		}
	})
}

// openLongLineTail returns a tail whose source has lineCount lines of lineBytes.
func openLongLineTail(t *testing.T, service *Service, lineCount, lineBytes int) *holdingTail {
	query, err := logql.Parse(`{app="a"}`)
	if err != nil {
		t.Fatal(err)
	}
	if err := service.acquireSlot("a"); err != nil {
		t.Fatal(err)
	}
	entries, line := newEntries(0, lineCount), []byte(strings.Repeat("x", lineBytes))
	for _, entry := range entries {
		entry.Line = line
	}
	return &holdingTail{tail: service.newTail(Request{Tenant: "a", Query: query}, nil, fakeSource{func() (batch []logs.StoredEntry, _ error) {
		batch, entries = entries, nil
		return batch, nil
	}})}
}

func TestEntriesWithinTheMemoryOfATailWaitForNoOtherTail(t *testing.T) {
	for _, lineBytes := range []int{2_000_000, 3_000_000} {
		manager := memorytest.NewManager(t, memorytest.MinLimitBytes)
		synctest.Test(t, func(t *testing.T) {
			const lineCount = 5
			memorytest.ExhaustClass(manager, memory.Tail, "a")
			fast := openLongLineTail(t, New(Config{Memory: manager, Scheduler: sched.New(1)}), lineCount, lineBytes)
			fast.startClient(t.Context(), time.Millisecond)
			time.Sleep(2 * entryMemoryTimeout)
			synctest.Wait()
			if fast.sentCount != lineCount {
				t.Errorf("the tail sent %d lines of %d bytes; expected %d", fast.sentCount, lineBytes, lineCount)
			}
		})
	}
}

func TestStalledTailHoldsBoundedUnreservedEntries(t *testing.T) {
	for lineBytes, expectedCount := range map[int]int{1_000_000: 4, 2_000_000: 2, 3_000_000: 1} {
		manager := memorytest.NewManager(t, memorytest.MinLimitBytes)
		synctest.Test(t, func(t *testing.T) {
			stalled := openLongLineTail(t, New(Config{Memory: manager, Scheduler: sched.New(1)}), 10, lineBytes)
			stalled.startClient(t.Context(), time.Hour)
			time.Sleep(2 * entryMemoryTimeout)
			synctest.Wait()
			stalled.tail.queue.mutex.Lock()
			heldCount := stalled.sentCount + len(stalled.tail.queue.entries)
			stalled.tail.queue.mutex.Unlock()
			if reservedBytes, _ := manager.GetUsage(memory.Tail); heldCount > expectedCount || reservedBytes != 0 {
				t.Errorf("the tail holds %d lines of %d bytes and reserves %d bytes; expected at most %d lines and 0 bytes", heldCount, lineBytes, reservedBytes, expectedCount)
			}
		})
	}
}

func TestWaitsForItsOwnClientMakeNoDelayedTailDropEntries(t *testing.T) {
	manager := memorytest.NewManager(t, memorytest.MinLimitBytes)
	synctest.Test(t, func(t *testing.T) {
		// The memory for tails holds one such line, so each waits until the client has read the previous one.
		const lineCount, lineBytes, readTime = 20, 8 << 20, maxClientWait / 2
		delayed := openLongLineTail(t, New(Config{Memory: manager, Scheduler: sched.New(1)}), lineCount, lineBytes)
		delayed.tail.backpressureEnd = time.Now().Add(backpressurePeriod)
		delayed.startClient(t.Context(), readTime)
		time.Sleep(2 * lineCount * readTime)
		synctest.Wait()
		if delayed.sentCount != lineCount {
			t.Errorf("the tail sent %d lines; expected %d", delayed.sentCount, lineCount)
		}
	})
}

func TestDelayedTailsWithFastClientsTakeTurnsWithoutDrops(t *testing.T) {
	manager := memorytest.NewManager(t, memorytest.MinLimitBytes)
	synctest.Test(t, func(t *testing.T) {
		const tailCount, lineCount, lineBytes, readTime = 3, 20, 8 << 20, maxClientWait / 4
		service := New(Config{Memory: manager, Scheduler: sched.New(1)})
		var tails []*holdingTail
		for range tailCount {
			delayed := openLongLineTail(t, service, lineCount, lineBytes)
			delayed.tail.backpressureEnd = time.Now().Add(backpressurePeriod)
			delayed.startClient(t.Context(), readTime)
			tails = append(tails, delayed)
		}
		time.Sleep(2 * tailCount * lineCount * readTime)
		synctest.Wait()
		for index, delayed := range tails {
			if delayed.sentCount != lineCount {
				t.Errorf("tail %d sent %d lines; expected %d", index, delayed.sentCount, lineCount)
			}
		}
	})
}

func TestStalledTailsStayWithinTheirMemoryOnASmallNode(t *testing.T) {
	const memoryBytes, lineBytes = 32 << 20, 2_000_000 // A node of 256 MiB has memoryBytes for its tails.
	manager := memorytest.NewManager(t, memorytest.MinLimitBytes)
	synctest.Test(t, func(t *testing.T) {
		service := New(Config{Memory: manager, MemoryBytes: memoryBytes, Scheduler: sched.New(1)})
		tails := make([]*holdingTail, MaxTailsPerTenant)
		for index := range tails {
			tails[index] = openLongLineTail(t, service, 10, lineBytes)
			tails[index].startClient(t.Context(), time.Hour)
		}
		time.Sleep(2 * entryMemoryTimeout)
		synctest.Wait()
		heldBytes := 0
		for _, stalled := range tails {
			stalled.tail.queue.mutex.Lock()
			heldBytes += lineBytes * (stalled.sentCount + len(stalled.tail.queue.entries))
			stalled.tail.queue.mutex.Unlock()
		}
		if reservedBytes, _ := manager.GetUsage(memory.Tail); int64(heldBytes)-reservedBytes > memoryBytes {
			t.Errorf("the tails hold %d bytes and reserve %d; expected at most %d without a reservation", heldBytes, reservedBytes, memoryBytes)
		}
	})
}
