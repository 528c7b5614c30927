package admission

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"ringlog/internal/require"
)

// sharedWorker runs the searches that a gate admits one at a time, so their latency grows with their number.
type sharedWorker struct {
	gate    *Gate
	slot    chan struct{}
	queries sync.WaitGroup

	mutex                             sync.Mutex
	answerLatencies, refusalLatencies []time.Duration
}

func runWithSharedWorker(t *testing.T, test func(*testing.T, *sharedWorker)) {
	runWithGate(t, defaultLimit, func(t *testing.T, gate *Gate) {
		test(t, &sharedWorker{gate: gate, slot: make(chan struct{}, 1)})
	})
}

func (w *sharedWorker) startQuery(t *testing.T, cost time.Duration) {
	ticket := w.gate.Enqueue("acme", ClassSearch, "")
	w.queries.Go(func() {
		defer ticket.Release()
		latencies := &w.refusalLatencies
		if ticket.Wait(t.Context()) == nil {
			w.slot <- struct{}{}
			time.Sleep(cost)
			<-w.slot
			latencies = &w.answerLatencies
		}
		w.mutex.Lock()
		defer w.mutex.Unlock()
		*latencies = append(*latencies, time.Since(ticket.arrivalTime))
	})
}

// runLoad sends queries at random times for duration, at loadFactor times the capacity, and waits for all queries.
func (w *sharedWorker) runLoad(t *testing.T, cost time.Duration, loadFactor float64, duration time.Duration) {
	random := rand.New(rand.NewPCG(1, 0))
	for start := time.Now(); time.Since(start) < duration; {
		w.startQuery(t, cost)
		time.Sleep(time.Duration(random.ExpFloat64() * float64(cost) / loadFactor))
	}
	w.queries.Wait()
}

func TestExcessSearchesLeaveTheGoodputAndQuickAnswers(t *testing.T) {
	const duration = 2 * time.Minute
	for loadFactor, cost := range map[float64]time.Duration{
		1.2: 100 * time.Millisecond, 2: 20 * time.Millisecond, 5: 100 * time.Millisecond,
	} {
		runWithSharedWorker(t, func(t *testing.T, w *sharedWorker) {
			w.runLoad(t, cost, loadFactor, duration)
			answers := slices.Sorted(slices.Values(w.answerLatencies))
			goodput, p90 := float64(len(answers))*cost.Seconds()/duration.Seconds(), answers[len(answers)*9/10]
			if goodput < 0.95 || p90 > 1500*time.Millisecond {
				t.Errorf("at %g times the capacity, the goodput is %.2f of it, and the p90 %s", loadFactor, goodput, p90)
			}
		})
	}
}

func (w *sharedWorker) checkRefusals() error {
	if count := len(w.refusalLatencies); count > 0 {
		return fmt.Errorf("%d queries were refused, expected none", count)
	}
	return nil
}

// runTwoBatches returns an error if a query is refused. The second batch starts when the first has finished.
func runTwoBatches(t *testing.T, count int, cost, interval time.Duration) (err error) {
	runWithSharedWorker(t, func(t *testing.T, w *sharedWorker) {
		for range 2 {
			for range count {
				w.startQuery(t, cost)
				time.Sleep(interval)
			}
			w.queries.Wait()
		}
		err = w.checkRefusals()
	})
	return err
}

func TestLoadsThatEndByThemselvesAreNotRefused(t *testing.T) {
	require.NoError(t, runTwoBatches(t, 1, 50*time.Second, 0))
	require.NoError(t, runTwoBatches(t, maxDeferredCount, 100*time.Millisecond, 0))
	require.NoError(t, runTwoBatches(t, 500, 900*time.Millisecond, time.Second))
}

func TestSlowPanelsThatLoadOneByOneAreNotRefused(t *testing.T) {
	require.NoError(t, runTwoBatches(t, 30, 2*time.Second, 300*time.Millisecond))
}

func TestSuddenOverloadLeavesNoLongBacklog(t *testing.T) {
	runWithSharedWorker(t, func(t *testing.T, w *sharedWorker) {
		w.runLoad(t, 50*time.Millisecond, 40, 5*time.Second)
		if actual := slices.Max(append(w.answerLatencies, w.refusalLatencies...)); actual > 8*time.Second {
			t.Errorf("expected no query to take over 8s, actual %s", actual)
		}
	})
}

func TestStallOfSomeSecondsRefusesNothing(t *testing.T) {
	runWithSharedWorker(t, func(t *testing.T, w *sharedWorker) {
		w.startQuery(t, 3*time.Second)
		w.runLoad(t, 100*time.Millisecond, 0.6, time.Minute)
		require.NoError(t, w.checkRefusals())
	})
}
