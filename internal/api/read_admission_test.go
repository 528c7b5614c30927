package api

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ringlog/internal/clock"
	"ringlog/internal/memory"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/query/admission"
	"ringlog/internal/query/control"
	"ringlog/internal/query/forward"
	"ringlog/internal/sched"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
)

func newAdmissionServer(t *testing.T) *server {
	getLimits := func(string) tenant.Limits { return tenant.DefaultLimits }
	gate := admission.NewGate(func(string) int { return tenant.DefaultLimits.Query.MaxConcurrentCount }, nil)
	return newServer(Config{
		Registry: prometheus.NewRegistry(), Clock: clock.System, Scheduler: sched.New(1), QueryTimeout: time.Minute,
		Memory:  memorytest.NewManager(t, memorytest.MinLimitBytes),
		Queries: &control.Registry{SlowThreshold: time.Hour, GetLimits: getLimits}, Forwarding: forward.New(forward.Config{Gate: gate}),
	})
}

// newTestQueryHandler returns serve with all steps of a query that follow its authorization.
func newTestQueryHandler(s *server, serve tenantHandler) tenantHandler {
	s.queryHandlers["/"] = serve
	return s.newForwardingHandler("/")
}

// startRead starts a request that runs until the test ends, and returns its status if it was refused quickly, or else 0.
func startRead(t *testing.T, s *server, tenantID string, values url.Values) (code status.Code) {
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(values.Encode()))
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	result := make(chan error, 1)
	go func() {
		result <- s.admitRead(false, func(_ http.ResponseWriter, request *http.Request, _ string) error {
			<-request.Context().Done()
			return request.Context().Err()
		})(httptest.NewRecorder(), request, tenantID)
	}()
	time.Sleep(200 * time.Millisecond)
	if len(result) > 0 {
		return status.GetCode(<-result)
	}
	return 0
}

func TestExcessReadsAreRefusedForTheirTenantOnly(t *testing.T) {
	costlySelector := `{app=~"` + strings.Repeat(`\\w{1000}`, 10) + `"}`
	for name, test := range map[string]struct {
		values   url.Values
		expected status.Code
	}{
		"waiting texts":  {url.Values{"query": {costlySelector + strings.Repeat(" ", 60_000)}}, status.RateLimited},
		"many selectors": {url.Values{"match[]": slices.Repeat([]string{costlySelector}, 10)}, status.InvalidArgument},
	} {
		s := newAdmissionServer(t)
		synctest.Test(t, func(t *testing.T) {
			var actual status.Code
			for count := 0; actual == 0 && count < 50+sched.GetCoreCount(); count++ {
				actual = startRead(t, s, "busy", test.values)
			}
			if otherCode := startRead(t, s, "other", nil); actual != test.expected || otherCode != 0 {
				t.Errorf("%s: expected the statuses %d and 0, actual %d and %d", name, test.expected, actual, otherCode)
			}
		})
	}
}

func TestHeavyQueriesOfManyTenantsLeaveMemoryForSearches(t *testing.T) {
	s := newAdmissionServer(t)
	synctest.Test(t, func(t *testing.T) {
		var runningCount, refusedCount atomic.Int64
		start := func(tenantID string, isHeavy bool) {
			go func() {
				err := s.admitRead(isHeavy, func(_ http.ResponseWriter, request *http.Request, _ string) error {
					runningCount.Add(1)
					<-request.Context().Done()
					return request.Context().Err()
				})(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), tenantID)
				if status.GetCode(err) == status.RateLimited {
					refusedCount.Add(1)
				}
			}()
			synctest.Wait()
		}
		const heavyCount = 300
		for index := range heavyCount {
			start(fmt.Sprint("tenant", index/3), true)
		}
		heavyRefusedCount := refusedCount.Load()
		start("other", false)
		start("tenant0", false)
		if runningCount.Load()+heavyRefusedCount != heavyCount+2 || heavyRefusedCount > heavyCount*2/3 || refusedCount.Load() != heavyRefusedCount {
			t.Errorf("%d of %d queries have started; %d were refused, of which %d are heavy",
				runningCount.Load(), heavyCount+2, refusedCount.Load(), heavyRefusedCount)
		}
	})
}

func TestStalledReaderHoldsItsResultUntilAnotherTenantWaits(t *testing.T) {
	s := newAdmissionServer(t)
	resultRequest := memory.Request{Class: memory.LogResult, Tenant: "stalled", Bytes: s.Memory.GetMaxBytes(memory.LogResult)}
	serve := newTestQueryHandler(s, func(writer http.ResponseWriter, request *http.Request, _ string) error {
		reservation, err := s.Memory.Reserve(request.Context(), resultRequest)
		reservation.ReleaseAfterResponse(request.Context())
		for chunk := make([]byte, 1<<20); err == nil; {
			_, err = writer.Write(chunk)
		}
		return err
	})
	listener := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { _ = serve(writer, request, "stalled") }))
	defer listener.Close()
	response, err := http.Get(listener.URL)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if actual, _ := s.Memory.GetUsage(memory.LogResult); actual != resultRequest.Bytes {
		t.Errorf("expected %d reserved bytes during the response, actual %d", resultRequest.Bytes, actual)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := s.Memory.Reserve(ctx, memory.Request{Class: memory.Aggregate, Tenant: "other", Bytes: resultRequest.Bytes}); err != nil {
		t.Fatal(err)
	}
	if _, err := io.Copy(io.Discard, response.Body); err == nil {
		t.Error("expected an aborted response")
	}
}
