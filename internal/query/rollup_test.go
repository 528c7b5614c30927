package query_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query/labels"
	"ringlog/internal/slowtest"
	"ringlog/internal/status"
)

// rollupWorld is a cluster whose manifest has several levels of pages, and the runs that it holds, of one entry each.
type rollupWorld struct {
	*testCluster
	runs []model.Run
}

const rollupHistory = int64(12 * 24 * time.Hour)

func newRollupWorld(t *testing.T) *rollupWorld {
	return &rollupWorld{testCluster: newTestCluster(t, 3)}
}

// publishRuns publishes entries of any age. Most services, and the label name of each, are rare.
func (w *rollupWorld) publishRuns(random *rand.Rand, count int) {
	for range count {
		service := fmt.Sprint("s", random.IntN(1+random.IntN(20)))
		run := model.Run{
			Key: newKey(choose(random, "service_name", "service_name", "app"), service, "env", choose(random, "prod", "test"), "of_"+service, "1"),
			Entries: []model.Entry{
				{Timestamp: testStart - random.Int64N(rollupHistory), Line: []byte(strings.Repeat("x", 1+random.IntN(99)))},
			},
		}
		w.runs = append(w.runs, run)
		w.pushRuns(0, run)
	}
	w.flushAll(0)
	w.publishPartition(0)
}

// checkAnswers compares the label names, the services and the values of another label with those of w.runs.
func (w *rollupWorld) checkAnswers(t *testing.T, text string, steps logql.Steps) {
	t.Helper()
	selector := mustSucceed(logql.ParseSelector(text))
	streams := labels.Request{Tenant: testTenant, Selectors: []model.Selector{selector}, TimeRange: model.TimeRange{Min: steps.Start, Max: steps.End - 1}}
	names, services, apps := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, run := range w.runs {
		timestamp, service := run.Entries[0].Timestamp, string(run.Key.Get(model.ServiceNameLabel))
		if !selector.Matches(run.Key) || !streams.TimeRange.Contains(timestamp) {
			continue
		}
		for name := range run.Key.All() {
			names[string(name)] = true
		}
		services[service], apps[string(run.Key.Get("app"))] = true, true
	}
	delete(services, "")
	delete(apps, "")
	service := w.queriers[0].Labels
	expected := fmt.Sprint(slices.Sorted(maps.Keys(names)), slices.Sorted(maps.Keys(services)), slices.Sorted(maps.Keys(apps)))
	actual := fmt.Sprint(mustSucceed(service.GetLabelNames(t.Context(), streams)),
		mustSucceed(service.GetLabelValues(t.Context(), streams, model.ServiceNameLabel)), mustSucceed(service.GetLabelValues(t.Context(), streams, "app")))
	if actual != expected {
		t.Fatalf("%s %+v:\nexpected %s\nactual   %s", text, steps, expected, actual)
	}
}

var wholeRollupHistory = logql.Steps{Start: testStart - rollupHistory, End: testStart + 1}

func TestRollupsAreRightWithLateDataAndDeletions(t *testing.T) {
	t.Parallel()
	w, random := newRollupWorld(t), rand.New(rand.NewPCG(5, 6))
	deleteEntries := func() {
		deletion := model.Deletion{Query: `{service_name=~"s[1-9]"}`, TimeRange: model.TimeRange{Min: testStart - rollupHistory/2, Max: testStart}}
		selector := mustSucceed(logql.ParseSelector(deletion.Query))
		w.deletions.Store(&model.Deletions{deletion})
		w.runs = slices.DeleteFunc(w.runs, func(run model.Run) bool {
			return selector.Matches(run.Key) && deletion.TimeRange.Contains(run.Entries[0].Timestamp)
		})
	}
	for _, modify := range []func(){func() { w.publishRuns(random, 80) }, w.compactAll, func() { w.publishRuns(random, 5) }, deleteEntries} {
		modify()
		w.publishPartition(0) // It only raises the mark of the manifest.
		w.checkAnswers(t, `{}`, wholeRollupHistory)
		for range 60 {
			start := testStart - random.Int64N(rollupHistory)
			text := choose(random, `{}`, `{service_name=~".+"}`, `{service_name="s1"}`, `{service_name!="s0"}`, `{env="prod"}`, `{service_name=~"s[0-3]", env="test"}`)
			w.checkAnswers(t, text, logql.Steps{Start: start, End: start + 1 + random.Int64N(rollupHistory)})
		}
	}
}

func TestRollupsReplaceDataObjects(t *testing.T) {
	t.Parallel()
	w := newRollupWorld(t)
	w.publishRuns(rand.New(rand.NewPCG(7, 8)), 80)
	w.compactAll()
	w.store.SetHook(func(_ context.Context, _ bucket.Operation, key string, run func() error) error {
		if strings.HasSuffix(key, ".data") {
			t.Errorf("a query read %s; expected only the manifest", key)
		}
		return run()
	})
	request := labels.Request{Tenant: testTenant, TimeRange: model.TimeRange{Min: wholeRollupHistory.Start, Max: wholeRollupHistory.End}}
	mustSucceed(w.queriers[0].Labels.GetLabelNames(t.Context(), request))
	mustSucceed(w.queriers[0].Labels.GetLabelValues(t.Context(), request, model.ServiceNameLabel))
}

func TestLabelNamesOfMoreObjectsThanFitInMemory(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c := newTestCluster(t, 3)
	transaction := mustSucceed(catalog.NewStore(catalog.Config{Bucket: c.store}).Begin(t.Context(), testTenant))
	object := transaction.NewObject()
	object.Section.TimeRange, object.IsSealed = testRange, true
	mustSucceed(0, object.SetRollup(catalog.Rollup{LabelNames: []string{"pod", "service_name"}, Services: []string{"web"}}))
	objects := slices.Repeat([]catalog.Object{object}, 100_000)
	for index := range objects {
		objects[index].ID = transaction.NewObject().ID
	}
	mustSucceed(transaction.Commit(t.Context(), catalog.Change{Add: objects}))
	c.publishedThrough = testRange.Max
	request := labels.Request{Tenant: testTenant, TimeRange: testRange}
	if _, err := c.queriers[0].Labels.GetSeries(t.Context(), request); err == nil || status.GetCode(err) != status.InvalidArgument {
		t.Errorf("the series query gave the error %v; expected a refusal", err)
	}
	if names, err := c.queriers[0].Labels.GetLabelNames(t.Context(), request); len(names) != 2 {
		t.Errorf("the label names are %v, with the error %v; expected 2", names, err)
	}
}
