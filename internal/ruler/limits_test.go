package ruler

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/snappy"
	prometheusmodel "github.com/prometheus/common/model"

	"ringlog/internal/knownbug"
	"ringlog/internal/logql"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/sched"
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
			e := newTestEvaluator(t)
			tenant := e.newRunner().tenantRunner
			tenant.config.AlertmanagerURLs = ""
			var queries sync.WaitGroup
			var remainingCount atomic.Int64
			tenant.config.Query = func(_ context.Context, _, _ string, instant time.Time) (logql.Result, error) {
				// A group repeats its query if it has waited too long for another.
				if remainingCount.Add(-1) >= 0 {
					queries.Done()
					queries.Wait()
				}
				return logql.Result{Series: newNumberedSeries(instant.String()+strings.Repeat("x", maxTenantAlertBytes/32), 10)}, nil
			}
			var runners []*groupRunner
			for index := range groupCount {
				group := Group{Name: strconv.Itoa(index), Rules: []Rule{{Alert: "A", KeepFiringFor: prometheusmodel.Duration(time.Hour)}}}
				runners = append(runners, newPassiveRunner(tenant, group))
				require.NoError(t, runners[index].loadOutbox(t.Context()))
			}
			for minute := range 5 {
				queries.Add(groupCount)
				remainingCount.Store(int64(groupCount))
				var evaluations sync.WaitGroup
				for _, runner := range runners {
					evaluations.Go(func() { runner.evaluateGroup(t.Context(), startTime.Add(time.Duration(minute)*time.Minute)) })
				}
				evaluations.Wait()
				var size, healthyCount int
				for _, runner := range runners {
					size += runner.last.Load().alerts.summarize().size
					if runner.last.Load().outcomes[0].err == nil {
						healthyCount++
					}
				}
				if size > maxTenantAlertBytes {
					t.Fatalf("minute %d: the alerts have %d bytes; the limit is %d", minute, size, maxTenantAlertBytes)
				}
				require.Equal(t, int64(size), tenant.alertAccount.usedBytes.Load())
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
	require.Equal(t, true, e.ruler.alertQuota.usedBytes.Swap(16<<20) > int64(len(largePod)))
	runner := e.newRunner()
	require.Equal(t, "ok inactive", e.evaluate(runner, 1))
	require.Equal(t, "err inactive", e.evaluate(runner, 2, largePod))
	require.Equal(t, "ok pending", e.evaluate(runner, 3, "small"))
}

func TestWriteRequestsAreBoundedByBytes(t *testing.T) {
	const seriesCount = 100
	rule := Rule{Record: "recorded_name", Labels: map[string]string{"long": strings.Repeat("x", maxTextBytes)}}
	runner := newTestEvaluator(t).newRunner()
	runner.config.RemoteWriteURLs = "http://samples.invalid"
	receivedCount := 0
	for _, body := range require.Value(runner.encodeSamples(t.Context(), rule, newNumberedSeries("", seriesCount), maxAccountBytes)) {
		message := require.Value(snappy.Decode(nil, body))
		require.Equal(t, true, len(message) <= writeRequestBytes+2*maxTextBytes)
		receivedCount += strings.Count(string(message), rule.Record)
	}
	require.Equal(t, seriesCount, receivedCount)
}

func newConstantQuery(seriesCount int) func(context.Context, string, string, time.Time) (logql.Result, error) {
	return func(context.Context, string, string, time.Time) (logql.Result, error) {
		return logql.Result{Series: newNumberedSeries("", seriesCount)}, nil
	}
}

func TestQueuedSamplesStayWithinTheLimit(t *testing.T) {
	runner := newTestEvaluator(t).newRunner()
	runner.config.RemoteWriteURLs = "http://samples.invalid"
	require.NoError(t, runner.loadOutbox(t.Context()))
	receivers := runner.listReceiverIDs(runner.getRemoteWriteURLs("acme"))
	for range 10 {
		runner.updateState(func(state *groupDocument) {
			state.addSamples([]sampleRequest{{Body: make([]byte, maxAccountBytes/4)}}, receivers, startTime)
		})
	}
	require.Equal(t, []int64{3, 8}, []int64{int64(len(runner.state.Samples)), runner.state.Samples[0].Revision})
	runner.releaseMemory()
	require.Equal(t, 0, runner.sampleQuota.usedBytes.Load())
}

func TestStoredAlertsShrinkWithTheAlerts(t *testing.T) {
	e := newTestEvaluator(t)
	runner := e.newRunner()
	runner.group.Rules[0].Annotations = map[string]string{"long": strings.Repeat("x", 10_000)}
	e.evaluateUntilFiring(runner)
	runner.group.Rules[0].Annotations = nil
	e.evaluate(runner, 3, "a")
	require.Equal(t, 0, e.countObjectsWithText("xxxx"))
}

func TestLoadedAlertsStayWithinTheLimit(t *testing.T) {
	e := newTestEvaluator(t)
	previous, successor := e.newRunner(), e.newRunner()
	previous.group.Rules[0].Annotations = map[string]string{"long": strings.Repeat("<", 10_000)}
	e.evaluateUntilFiring(previous)
	successor.alertAccount.addBytes(maxAccountBytes - 20_000)
	require.NoError(t, successor.loadOutbox(t.Context()))
	require.Equal(t, true, successor.alertMemory.size > 0 && successor.alertMemory.size < 10_000)
}

func TestRulesBeyondTheQuotaRunWithoutStayingInMemory(t *testing.T) {
	runCluster(t, listOnePod, func(c *testCluster) {
		r := c.nodes[0].ruler.Load()
		r.ruleQuota.usedBytes.Add(r.config.Memory.GetBudgetBytes())
		for index := range 5000 {
			r.tenants.addTenant(strconv.Itoa(index))
		}
		for _, text := range []string{strings.Repeat("x", maxTextBytes), strings.Repeat("y", maxTextBytes)} {
			group := newGroupWithInterval(testInterval)
			group.Rules[0].Annotations = map[string]string{}
			for index := range 15 {
				group.Rules[0].Annotations["a"+strconv.Itoa(index)] = text
			}
			time.Sleep(2 * assignmentInterval)
			c.storeGroup(group)
			time.Sleep(2 * testInterval)
			runner := (*r.runners.Load())["acme"].getGroups()[groupID{"shop", "g"}]
			require.Equal(c.t, true, runner.group.measureTextBytes() < 100)
			received := c.listNotifications("first.invalid")
			require.Equal(c.t, text, received[len(received)-1].Annotations["a0"])
			require.Equal(c.t, text, require.Value(r.serveStatus(c.t.Context(), "acme"))[0].Rules[0].Annotations["a0"])
		}
	})
}

func TestSlowTemplatesFailAtTheQueryTimeout(t *testing.T) {
	runner := newTestEvaluator(t).newRunner()
	runner.config.Query, runner.config.QueryTimeout, runner.group.Limit = newConstantQuery(1000), time.Millisecond, 0
	_, outcome := runner.evaluateAlertingRule(t.Context(), Rule{Alert: "A", Annotations: map[string]string{"a": "{{range 10000}}{{end}}"}}, nil, startTime)
	require.ErrorContains(t, outcome.err, "exceed the query timeout")
}

func TestGroupThatWaitsForAnotherHoldsNoReservation(t *testing.T) {
	for _, seriesCount := range []int{1, 1000} {
		runner := newTestEvaluator(t).newRunner()
		synctest.Test(t, func(t *testing.T) {
			manager := memory.NewManager(256 << 20)
			defer manager.Close()
			runner.config.Scheduler = sched.New(1)
			runner.config.Query = func(ctx context.Context, tenant, _ string, _ time.Time) (logql.Result, error) {
				reservation, err := manager.Reserve(ctx, memory.Request{Class: memory.Aggregate, Tenant: tenant, Bytes: 1 << 20})
				reservation.ReleaseAfterResponse(ctx)
				return logql.Result{Series: newNumberedSeries("", seriesCount)}, err
			}
			runner.group.Limit = 0
			require.NoError(t, runner.alertLock.Acquire(t.Context(), 1))
			go func() {
				defer runner.alertLock.Release(1)
				time.Sleep(2 * resultLockTimeout)
				if reservedBytes, _ := manager.GetUsage(memory.Aggregate); reservedBytes != 0 {
					t.Errorf("a result of %d series holds %d bytes", seriesCount, reservedBytes)
				}
			}()
			alerts, outcome := runner.evaluateAlertingRule(t.Context(), Rule{Alert: "A"}, nil, startTime)
			require.Equal(t, []any{seriesCount, nil}, []any{len(alerts), outcome.err})
		})
	}
}

func TestGroupsDisplaceTheCacheByTheirMeasuredSize(t *testing.T) {
	const groupCount, measuredBytes = 1000, 24 << 10
	e, manager := newTestEvaluator(t), memory.NewManager(256<<20)
	defer manager.Close()
	e.ruler.config.Memory = manager
	cache := memory.NewCache[int, int](manager)
	for key := range 1000 {
		cache.Set(key, 0, 256<<10)
	}
	fullBytes := manager.GetCacheBytes()
	for range groupCount {
		e.newRunner()
	}
	// The cache's capacity changes in steps.
	if displacedBytes := fullBytes - manager.GetCacheBytes(); displacedBytes < groupCount*measuredBytes*3/4 {
		t.Errorf("%d groups displace %d bytes of the cache, expected about %d for each", groupCount, displacedBytes, measuredBytes)
	}
}

func TestGroupsOfAllTenantsStayWithinTheMemoryBudget(t *testing.T) {
	e, manager := newTestEvaluator(t), memory.NewManager(16<<20)
	defer manager.Close()
	e.ruler.config.Memory = manager
	for range 10 * maxGroupCount {
		e.newRunner()
	}
	knownbug.Expect(t, "Thousands of rule groups can exceed the memory limit", "the groups take", func() error {
		if usedBytes := e.ruler.ruleQuota.usedBytes.Load(); usedBytes > manager.GetBudgetBytes() {
			return fmt.Errorf("the groups take %d bytes, expected at most %d", usedBytes, manager.GetBudgetBytes())
		}
		return nil
	})
}
