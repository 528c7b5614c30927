package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/status"
)

// runWithQueries starts count queries of the tenant "busy" on a node with one core.
func runWithQueries(t *testing.T, count int, test func(*testing.T, *Controller, []context.Context)) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController(1)
		var queries []context.Context
		for range count {
			queries = append(queries, requireAdmission(t, controller, "busy"))
		}
		test(t, controller, queries)
	})
}

func requireAdmission(t *testing.T, controller *Controller, tenant string) context.Context {
	t.Helper()
	ctx, err := controller.Admit(t.Context(), tenant)
	if err != nil {
		t.Fatalf("expected the admission of tenant %s, actual %v", tenant, err)
	}
	return ctx
}

func TestLateSearchesRefuseOnlyTheirTenant(t *testing.T) {
	runWithQueries(t, 6, func(t *testing.T, controller *Controller, queries []context.Context) {
		time.Sleep(2 * lateSearchAge)
		if _, err := controller.Admit(t.Context(), "busy"); status.GetCode(err) != status.RateLimited {
			t.Errorf("expected a refusal, actual %v", err)
		}
		requireAdmission(t, controller, "other")
		MarkFinished(queries[0])
		requireAdmission(t, controller, "busy")
	})
}

func TestLateHeavyQueriesRefuseOnlyHeavyQueries(t *testing.T) {
	runWithQueries(t, 100, func(t *testing.T, controller *Controller, queries []context.Context) {
		for _, ctx := range queries {
			MarkHeavy(ctx)
		}
		time.Sleep(20 * time.Second)
		ctx := requireAdmission(t, controller, "busy")
		MarkHeavy(ctx)
		if status.GetCode(context.Cause(ctx)) != status.RateLimited || queries[99].Err() != nil {
			t.Errorf("expected the refusal of only the new query, actual %v and %v", context.Cause(ctx), queries[99].Err())
		}
	})
}

func TestPauseMakesNoSearchLate(t *testing.T) {
	runWithQueries(t, 10, func(t *testing.T, controller *Controller, queries []context.Context) {
		for _, ctx := range queries {
			ctx.Value(queryKey{}).(*runningQuery).handleTimer(&controller.searches, 35*time.Second)
		}
		requireAdmission(t, controller, "busy")
	})
}
