package ruler

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	prometheusmodel "github.com/prometheus/common/model"

	"ringlog/internal/logql"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/tenant"
)

func newNumberedSeries(prefix string, count int) (series []logql.Series) {
	for index := range count {
		series = append(series, logql.Series{Labels: model.Labels{{Name: "pod", Value: prefix + strconv.Itoa(index)}}, Points: []logql.Point{{}}})
	}
	return series
}

// Each evaluation finds new series, whose alerts take a little under a third of the limit.
func TestAlertsOfATenantStayWithinTheLimit(t *testing.T) {
	for name, groupCount := range map[string]int{"keep_firing_for": 1, "concurrent groups": 8} {
		t.Run(name, func(t *testing.T) {
			tenant := newTenantRunner(newTestEvaluator(t).ruler, "acme")
			tenant.config.AlertmanagerURLs = ""
			var queries sync.WaitGroup
			tenant.config.Query = func(_ context.Context, _, _ string, instant time.Time) (logql.Result, error) {
				queries.Done()
				queries.Wait()
				return logql.Result{Series: newNumberedSeries(instant.String()+strings.Repeat("x", maxTenantAlertBytes/32), 10)}, nil
			}
			var runners []*groupRunner
			for index := range groupCount {
				id := groupID{"shop", strconv.Itoa(index)}
				group := Group{Rules: []Rule{{Alert: "A", KeepFiringFor: prometheusmodel.Duration(time.Hour)}}}
				runners = append(runners, &groupRunner{tenantRunner: tenant, id: id, group: group, store: newAlertStore(tenant.config.Bucket, "acme", id)})
				runners[index].last.Store(&evaluation{})
			}
			for minute := range 5 {
				queries.Add(groupCount)
				var evaluations sync.WaitGroup
				for _, runner := range runners {
					evaluations.Go(func() { runner.evaluateGroup(t.Context(), startTime.Add(time.Duration(minute)*time.Minute)) })
				}
				evaluations.Wait()
				var size, healthyCount int
				for _, runner := range runners {
					size += runner.last.Load().alerts.measureBytes()
					if runner.last.Load().outcomes[0].err == nil {
						healthyCount++
					}
				}
				if size > maxTenantAlertBytes {
					t.Fatalf("minute %d: the alerts have %d bytes; the limit is %d", minute, size, maxTenantAlertBytes)
				}
				require.Equal(t, int64(size), tenant.tenantAlertBytes.Load())
				require.Equal(t, min(groupCount, 3), healthyCount)
			}
		})
	}
}

func TestAlertsOfAllTenantsShareAQuota(t *testing.T) {
	e := newTestEvaluator(t)
	e.ruler.config.Memory = memory.NewManager(256 << 20)
	runners := map[string]*tenantRunner{}
	for index := range 1000 {
		runners[strconv.Itoa(index)] = nil
	}
	e.ruler.runners.Store(&runners)
	largePod := strings.Repeat("x", 64<<10)
	require.Equal(t, "ok pending", e.evaluate(e.newRunner(), 0, largePod))
	require.Equal(t, true, e.ruler.nodeAlertBytes.Swap(16<<20) > int64(len(largePod)))
	runner := e.newRunner()
	require.Equal(t, "ok inactive", e.evaluate(runner, 1))
	require.Equal(t, "err inactive", e.evaluate(runner, 2, largePod))
	require.Equal(t, "ok pending", e.evaluate(runner, 3, "small"))
}

func TestWriteRequestsAreBoundedByBytes(t *testing.T) {
	const seriesCount = 100
	rule := Rule{Record: "recorded_name", Labels: map[string]string{"long": strings.Repeat("x", maxTextBytes)}}
	receivedCount := 0
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // A truncated body fails to decode.
		message, err := snappy.Decode(nil, body)
		if err != nil || len(message) > writeRequestBytes+2*maxTextBytes {
			t.Errorf("request of %d bytes: %v", len(message), err)
		}
		receivedCount += strings.Count(string(message), rule.Record)
	}))
	defer server.Close()
	ruler := newTestEvaluator(t).ruler
	ruler.config.RemoteWriteURLs = tenant.URLList(server.URL)
	require.Equal(t, nil, ruler.newRemoteWriter("acme").recordSeries(t.Context(), rule, newNumberedSeries("", seriesCount)))
	require.Equal(t, seriesCount, receivedCount)
}
