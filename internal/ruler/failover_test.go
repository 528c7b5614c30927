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
	requireEqual(t, []int{20, 21, 22, 23, 24, 25}, seconds)
	requireEqual(t, []int{20, 23}, []int{e.notifications[0].StartsAt.Second(), e.notifications[0].EndsAt.Second()})
}

func TestFailedReadAtATakeoverDoesNotResetFor(t *testing.T) {
	e := newTestEvaluator(t)
	requireEqual(t, "ok pending", e.evaluate(e.newRunner(), 0, "a"))
	successor := e.newRunner()
	successor.store.bucket = unreadableBucket{e.ruler.config.Bucket}
	requireEqual(t, "ok pending", e.evaluate(successor, 1, "a", "b"))
	successor.store.bucket = e.ruler.config.Bucket
	requireEqual(t, "ok firing 6", e.evaluate(successor, 2, "a", "b"))
	requireEqual(t, "ok firing 7 7", e.evaluate(successor, 3, "a", "b"))
}

func TestUnchangedAlertsCostNoBucketRequest(t *testing.T) {
	e := newTestEvaluator(t)
	runner := e.newRunner()
	e.evaluate(runner, 0, "a")
	runner.store.bucket = unreachableBucket{}
	requireEqual(t, "ok pending", e.evaluate(runner, 1, "a"))
	requireEqual(t, false, runner.store.hasFailedRead || runner.store.hasFailedWrite)
}

func TestCorruptAlertsAreReplaced(t *testing.T) {
	e := newTestEvaluator(t)
	runner := e.newRunner()
	requireEqual(t, nil, e.ruler.config.Bucket.Put(t.Context(), runner.store.key, []byte("corrupt")))
	requireEqual(t, "ok pending", e.evaluate(runner, 0, "a"))
	requireEqual(t, "ok firing 6", e.evaluate(e.newRunner(), 2, "a"))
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
	requireEqual(t, "ok firing", e.evaluate(runner, 2, "a"))
	requireEqual(t, 1, requestCount.Load())
}
