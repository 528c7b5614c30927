package cpuslot

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// runScan uses the CPU and calls onCheckpoint while it holds a slot, until ctx ends.
func runScan(ctx context.Context, scheduler *Scheduler, tenant string, onCheckpoint func()) error {
	slot, err := scheduler.Acquire(ctx, tenant, 0)
	if err != nil {
		return err
	}
	defer slot.Release()
	for ; err == nil; err = slot.Checkpoint(ctx) {
		onCheckpoint()
	}
	return err
}

func TestScansTakeTurnsAndStop(t *testing.T) {
	scheduler := NewScheduler(1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var runningCount, turnCount atomic.Int64
	var previousTenant string
	var group sync.WaitGroup
	for _, tenant := range []string{"a", "b", "c"} {
		group.Go(func() {
			err := runScan(ctx, scheduler, tenant, func() {
				if actual := runningCount.Add(1); actual != 1 {
					t.Errorf("%d scans share one slot", actual)
				}
				if previousTenant != tenant && turnCount.Add(1) == 20 {
					cancel()
				}
				previousTenant = tenant
				runningCount.Add(-1)
			})
			if !errors.Is(err, context.Canceled) {
				t.Errorf("expected context.Canceled, actual %v", err)
			}
		})
	}
	group.Wait()
}

func TestBlockedScanHoldsNoSlot(t *testing.T) {
	scheduler := NewScheduler(1)
	slot, err := scheduler.Acquire(t.Context(), "a", 0)
	if err == nil {
		err = slot.RunBlocking(t.Context(), func() error {
			other, err := scheduler.Acquire(t.Context(), "b", 0)
			if err == nil {
				other.Release()
			}
			return err
		})
	}
	if heldCount, _ := scheduler.slots.GetLoad(); err != nil || heldCount != 1 {
		t.Errorf("expected the slot to be held again, actual %d held and error %v", heldCount, err)
	}
}

// BenchmarkRoundTripDuringScan measures a loopback round trip, which needs two network polls, on one busy core.
// Run it with the variable GOMAXPROCS=1.
func BenchmarkRoundTripDuringScan(b *testing.B) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	defer listener.Close()
	go func() {
		if connection, err := listener.Accept(); err == nil {
			_, _ = io.Copy(connection, struct{ io.Reader }{connection})
			connection.Close()
		}
	}()
	connection, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		b.Fatal(err)
	}
	defer connection.Close()
	scheduler := NewScheduler(1)
	go func() { _ = runScan(b.Context(), scheduler, "a", func() {}) }()
	var latencies []time.Duration
	for message := []byte{0}; b.Loop(); {
		start := time.Now()
		_, writeError := connection.Write(message)
		if _, readError := connection.Read(message); writeError != nil || readError != nil {
			b.Fatal(writeError, readError)
		}
		latencies = append(latencies, time.Since(start))
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
}
