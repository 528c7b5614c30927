package admission

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/goldentest"
	"ringlog/internal/slowtest"
	"ringlog/internal/status"
	"ringlog/internal/wait"
)

// testCluster is coordinators with one owner, and workers that run one query at a time in arrival order.
type testCluster struct {
	coordinators []*Controller
	workers      chan struct{}
	queries      sync.WaitGroup
	random       *rand.Rand

	mutex                             sync.Mutex
	answerLatencies, refusalLatencies []time.Duration
	refusalCauses                     []error
}

func newTestCluster(nodeCount int) *testCluster {
	cluster := &testCluster{workers: make(chan struct{}, 1), random: rand.New(rand.NewPCG(1, 0))}
	owner := NewController()
	for range nodeCount {
		coordinator := NewController()
		coordinator.sendUpdate = owner.sendUpdate
		cluster.coordinators = append(cluster.coordinators, coordinator)
	}
	return cluster
}

// startQuery sends a random node a query that needs the workers for cost.
func (c *testCluster) startQuery(ctx context.Context, cost time.Duration, isHeavy bool) {
	coordinator := c.coordinators[c.random.IntN(len(c.coordinators))]
	c.queries.Go(func() {
		start := time.Now()
		ctx, _ := coordinator.Admit(ctx, "busy")
		defer MarkFinished(ctx)
		if isHeavy {
			MarkHeavy(ctx)
		}
		select {
		case c.workers <- struct{}{}:
			wait.Sleep(ctx, cost)
			<-c.workers
		case <-ctx.Done():
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if ctx.Err() == nil {
			c.answerLatencies = append(c.answerLatencies, time.Since(start))
		} else {
			c.refusalLatencies = append(c.refusalLatencies, time.Since(start))
			c.refusalCauses = append(c.refusalCauses, context.Cause(ctx))
		}
	})
}

// sendLoad sends queries at random times for duration, at loadFactor times the capacity.
func (c *testCluster) sendLoad(ctx context.Context, cost time.Duration, loadFactor float64, duration time.Duration, isHeavy bool) {
	for start := time.Now(); time.Since(start) < duration; {
		c.startQuery(ctx, cost, isHeavy)
		time.Sleep(time.Duration(c.random.ExpFloat64() * float64(cost) / loadFactor))
	}
}

// isRefused starts a search that runs until the test ends.
func isRefused(t *testing.T, controller *Controller, tenant string) bool {
	ctx, _ := controller.Admit(t.Context(), tenant)
	time.Sleep(2 * leaseDelay)
	return ctx.Err() != nil && status.GetCode(context.Cause(ctx)) == status.RateLimited
}

func TestExcessSearchesAreRefusedQuickly(t *testing.T) {
	slowtest.SkipIfShort(t)
	const duration = 2 * time.Minute
	for _, test := range []struct {
		nodeCount  int
		cost       time.Duration
		loadFactor float64
	}{{1, 100 * time.Millisecond, 5}, {30, 100 * time.Millisecond, 1.2}, {30, 20 * time.Millisecond, 2}, {1000, 100 * time.Millisecond, 5}} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newTestCluster(test.nodeCount)
			cluster.sendLoad(t.Context(), test.cost, test.loadFactor, duration, false)
			cluster.queries.Wait()
			answers := slices.Sorted(slices.Values(cluster.answerLatencies))
			goodput := float64(len(answers)) * test.cost.Seconds() / duration.Seconds()
			p90 := answers[len(answers)*9/10]
			t.Logf("%+v: p50 %s, p90 %s, maximum %s", test, answers[len(answers)/2], p90, slices.Max(answers))
			if goodput < 0.95 || p90 > 1500*time.Millisecond || slices.Max(append(cluster.refusalLatencies, 0)) > leaseDelay {
				t.Errorf("%+v: expected answers near 1s at the capacity, actual %.2f of it with a p90 of %s", test, goodput, p90)
			}
		})
	}
}

func TestLateRefusalDoesNotCancelResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController()
		controller.sendUpdate = func(context.Context, leaseUpdate) error {
			time.Sleep(time.Second)
			return status.Errorf(status.RateLimited, "the window is full")
		}
		ctx, _ := controller.Admit(t.Context(), "busy")
		time.Sleep(2 * leaseDelay)
		MarkFinished(ctx)
		time.Sleep(2 * time.Second)
		if err := context.Cause(ctx); err != nil {
			t.Errorf("the context of a finished query ended with %v", err)
		}
	})
}

func TestLoadsThatEndByThemselvesAreNotRefused(t *testing.T) {
	for name, test := range map[string]struct {
		count          int
		cost, interval time.Duration
	}{
		"one long scan":           {1, 50 * time.Second, 0},
		"slow panels, one by one": {30, 2 * time.Second, 300 * time.Millisecond},
		"200 queries at once":     {200, 100 * time.Millisecond, 0},
		"90% of the capacity":     {500, 900 * time.Millisecond, time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newTestCluster(3)
			for range 2 {
				for range test.count {
					cluster.startQuery(t.Context(), test.cost, false)
					time.Sleep(test.interval)
				}
				cluster.queries.Wait()
			}
			if count := len(cluster.refusalLatencies); count > 0 {
				t.Errorf("%s: expected no refusal, actual %d", name, count)
			}
		})
	}
}

func TestSuddenOverloadLeavesNoLongBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster(30)
		cluster.sendLoad(t.Context(), 50*time.Millisecond, 40, 5*time.Second, false)
		cluster.queries.Wait()
		if actual := slices.Max(append(cluster.answerLatencies, cluster.refusalLatencies...)); actual > 8*time.Second {
			t.Errorf("expected no query to take over 8s, actual %s", actual)
		}
	})
}

func TestStallOfSomeSecondsRefusesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster(30)
		cluster.startQuery(t.Context(), 3*time.Second, false)
		cluster.sendLoad(t.Context(), 100*time.Millisecond, 0.6, time.Minute, false)
		cluster.queries.Wait()
		if count := len(cluster.refusalLatencies); count > 0 {
			t.Errorf("expected no refusal, actual %d", count)
		}
	})
}

func TestHeavyQueriesRefuseOnlyHeavyQueriesOfTheirTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster(1)
		cluster.sendLoad(t.Context(), time.Second, 5, 30*time.Second, true)
		if isRefused(t, cluster.coordinators[0], "busy") || isRefused(t, cluster.coordinators[0], "other") {
			t.Error("expected the admission of both tenants' searches")
		}
		cluster.queries.Wait()
		if len(cluster.refusalLatencies) == 0 {
			t.Error("expected refusals of heavy queries")
		}
		for _, cause := range cluster.refusalCauses {
			if status.GetCode(cause) != status.RateLimited {
				t.Fatalf("expected the cause RateLimited, actual %v", cause)
			}
		}
	})
}

func TestLateScansRefuseNoCheapQuery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController()
		startQuery := func(stepCount int) context.Context {
			ctx, _ := controller.Admit(t.Context(), "busy")
			for range stepCount {
				stepContext, endStep := context.WithCancel(ctx)
				AddCost(stepContext, maxCheapBytes)
				endStep()
			}
			time.Sleep(2 * leaseDelay)
			return ctx
		}
		for range graceQueryCount {
			startQuery(2)
		}
		if scan := startQuery(2); scan.Err() == nil || status.GetCode(context.Cause(scan)) != status.RateLimited {
			t.Errorf("expected the refusal of a further scan, actual %v", context.Cause(scan))
		}
		if cheap := startQuery(1); cheap.Err() != nil {
			t.Errorf("a cheap query was refused: %v", context.Cause(cheap))
		}
		old := startQuery(1)
		time.Sleep(maxRefusalAge)
		if AddCost(old, 1); old.Err() != nil {
			t.Errorf("a query was refused after half a second of work: %v", context.Cause(old))
		}
	})
}

func TestLateHeavyQueriesRefuseOnlyNewHeavyQueriesOfTheirTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController()
		startHeavyQuery := func(tenant string) context.Context {
			ctx, err := controller.Admit(t.Context(), tenant)
			if err != nil {
				t.Fatal(err)
			}
			MarkHeavy(ctx)
			return ctx
		}
		var admitted []context.Context
		for range 100 {
			admitted = append(admitted, startHeavyQuery("busy"))
		}
		time.Sleep(20 * time.Second)
		refused := startHeavyQuery("busy")
		admitted = append(admitted, startHeavyQuery("other"))
		time.Sleep(20 * time.Second)
		if err := context.Cause(refused); err == nil || status.GetCode(err) != status.RateLimited {
			t.Errorf("expected the cause RateLimited for the new query, actual %v", err)
		}
		for index, ctx := range admitted {
			if err := context.Cause(ctx); err != nil {
				t.Errorf("query %d of %d ended with %v", index, len(admitted), err)
			}
		}
	})
}

func TestLeasesOfASilentCoordinatorExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		owner := NewController()
		for _, event := range []leaseEvent{eventAcquire, eventRenew} {
			for id := range uint64(2 * burstQueryCount) {
				if err := owner.windows.applyUpdate(leaseUpdate{windowKey{Tenant: "busy"}, id, event, event == eventRenew, id, 0}); err != nil {
					t.Fatal(err)
				}
			}
		}
		wasRefused := isRefused(t, owner, "busy")
		time.Sleep(leaseTimeout)
		if !wasRefused || isRefused(t, owner, "busy") {
			t.Errorf("expected a refusal only before the timeout, actual refusal before it: %t", wasRefused)
		}
	})
}

func TestSlowCoordinatorRefusesOnlyItsOwnSearches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster(2)
		slow, healthy := cluster.coordinators[0], cluster.coordinators[1]
		for !isRefused(t, slow, "busy") {
			time.Sleep(renewalInterval)
		}
		if isRefused(t, healthy, "busy") {
			t.Error("expected the other node to admit a search")
		}
	})
}

func TestSilentOwnerRefusesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController()
		controller.recordRefusal(windowKey{Tenant: "busy"})
		controller.sendUpdate = func(context.Context, leaseUpdate) error {
			<-t.Context().Done()
			return context.DeadlineExceeded
		}
		start := time.Now()
		if _, err := controller.Admit(t.Context(), "busy"); err != nil || time.Since(start) != maxDecisionWait {
			t.Errorf("expected admission after %s, actual %v after %s", maxDecisionWait, err, time.Since(start))
		}
	})
}

func TestMessages(t *testing.T) { goldentest.RequireMessage[leaseUpdate](t, "lease-update-with-limit") }
