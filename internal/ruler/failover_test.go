package ruler

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	prometheusmodel "github.com/prometheus/common/model"

	"ringlog/internal/logql"
	"ringlog/internal/require"
	"ringlog/internal/tenant"
)

func TestTakeoverPerformsTheMissedEvaluations(t *testing.T) {
	e := newTestEvaluator(t)
	var seconds []int
	e.ruler.config.Query = func(_ context.Context, _, _ string, instant time.Time) (result logql.Result, _ error) {
		if seconds = append(seconds, instant.Second()); instant.Second() >= 20 && instant.Second() <= 22 {
			result.Series = newNumberedSeries("", 1)
		}
		return result, nil
	}
	failed, successor := e.newRunner(), e.newRunner()
	failed.group = Group{Interval: prometheusmodel.Duration(time.Second), Rules: []Rule{{Alert: "A", For: prometheusmodel.Duration(2 * time.Second)}}}
	successor.group = failed.group
	failed.evaluateGroup(t.Context(), startTime.Add(20*time.Second))
	successor.catchUp(t.Context(), startTime.Add(25*time.Second))
	require.Equal(t, []int{20, 21, 22, 23, 24, 25}, seconds)
	require.Equal(t, []int{20, 23}, []int{e.notifications[0].StartsAt.Second(), e.notifications[0].EndsAt.Second()})
}

func TestFailedReadAtATakeoverDoesNotResetFor(t *testing.T) {
	e := newTestEvaluator(t)
	require.Equal(t, "ok pending", e.evaluate(e.newRunner(), 0, "a"))
	successor := e.newRunner()
	successor.store.bucket = unreadableBucket{e.ruler.config.Bucket}
	runQuery := e.ruler.config.Query
	e.ruler.config.Query = func(ctx context.Context, tenant, expression string, instant time.Time) (logql.Result, error) {
		successor.store.bucket = e.ruler.config.Bucket // Only the read before the evaluation fails.
		return runQuery(ctx, tenant, expression, instant)
	}
	require.Equal(t, "ok pending", e.evaluate(successor, 1, "a", "b"))
	require.Equal(t, "ok firing 6", e.evaluate(successor, 2, "a", "b"))
	require.Equal(t, "ok firing 7 7", e.evaluate(successor, 3, "a", "b"))
}

func TestUnchangedAlertsCostNoBucketRequest(t *testing.T) {
	e := newTestEvaluator(t)
	runner := e.newRunner()
	e.evaluate(runner, 0, "a")
	runner.store.bucket = unreadableBucket{}
	require.Equal(t, "ok pending", e.evaluate(runner, 1, "a"))
	require.Equal(t, false, runner.store.hasFailedRead || runner.store.hasFailedWrite)
}

func TestCorruptAlertsAreReplaced(t *testing.T) {
	e := newTestEvaluator(t)
	runner := e.newRunner()
	require.Equal(t, nil, e.ruler.config.Bucket.Put(t.Context(), runner.store.key, []byte("corrupt")))
	require.Equal(t, "ok pending", e.evaluate(runner, 0, "a"))
	require.Equal(t, "ok firing 6", e.evaluate(e.newRunner(), 2, "a"))
}

func TestReceiverOfATenantReplacesTheNodesAndIsNotFollowedToAnother(t *testing.T) {
	e := newTestEvaluator(t)
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		http.Redirect(writer, request, string(e.ruler.config.AlertmanagerURLs), http.StatusTemporaryRedirect)
	}))
	defer server.Close()
	e.limits.AlertmanagerURLs = tenant.URLList(server.URL)
	runner := e.newRunner()
	e.evaluate(runner, 0, "a")
	require.Equal(t, "ok firing", e.evaluate(runner, 2, "a"))
	require.Equal(t, 1, requestCount.Load())
}

func TestPausedEvaluationDoesNotResetFor(t *testing.T) {
	e := newTestEvaluator(t)
	paused := e.newRunner()
	e.evaluate(paused, 0)
	e.evaluate(e.newRunner(), 2, "b")
	e.evaluate(paused, 1, "a")
	require.Equal(t, "ok firing 8", e.evaluate(e.newRunner(), 4, "b"))
	require.Equal(t, "ok firing 6", e.evaluate(paused, 2, "b"))
}

func TestEvaluatorWithOutdatedRulesDoesNotResetFor(t *testing.T) {
	e := newTestEvaluator(t)
	outdated, successor := e.newRunner(), e.newRunner()
	outdated.group.Rules[0].Alert = "Previous"
	require.Equal(t, nil, e.ruler.setGroup(t.Context(), "acme", "shop", successor.group))
	e.evaluate(successor, 0, "a")
	outdated.evaluateGroup(t.Context(), startTime.Add(time.Minute))
	require.Equal(t, 1, len(outdated.reloadSignal))
	require.Equal(t, "ok firing 6", e.evaluate(e.newRunner(), 2, "a"))

	require.Equal(t, nil, e.ruler.setGroup(t.Context(), "acme", "shop", outdated.group))
	require.Equal(t, "ok pending", e.evaluate(outdated, 3, "a"))
}

func TestNodeWithoutTheBucketHandsOverToOneWithIt(t *testing.T) {
	e := newTestEvaluator(t)
	e.ruler.config.CheckReadiness, e.ruler.config.CanReadBucket = func() error { return nil }, func() bool { return false }
	e.ruler.hasListing.Store(true)
	e.ruler.hasAssignments.Store(true)
	runner := e.newRunner()
	e.evaluate(runner, 0, "a")
	e.evaluate(runner, 2, "a")
	e.queryErr = context.DeadlineExceeded
	for index, expected := range []string{"err firing 7", "err firing"} {
		canCallerReadBucket := index == 1
		canEvaluate, err := e.ruler.serveCanEvaluate(t.Context(), canCallerReadBucket)
		require.Equal(t, []any{!canCallerReadBucket, nil}, []any{canEvaluate, err})
		require.Equal(t, expected, e.evaluate(runner, 3+index))
	}
}
