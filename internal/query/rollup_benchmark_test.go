package query_test

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/logql"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/query/labels"
	"ringlog/internal/query/metrics"
	"ringlog/internal/storage/compact"
)

// The largest production tenant stores 41 MB a second, as a round of 16 parts every 3 s.
const (
	productionServiceCount = 400
	productionPartCount    = 16
	productionPartBytes    = 7_700_000
	productionRoundLength  = int64(3 * time.Second)
	productionJoinPeriod   = hourNanoseconds / 2
	productionDayLength    = 24 * hourNanoseconds
)

func formatProductionService(index int) string { return fmt.Sprintf("service-%03d", index) }

// listPartServices gives each of the first parts a large service, and each of the last ones many small services.
func listPartServices(partIndex uint64) (services []string) {
	getBound := func(index uint64) int {
		return int(math.Pow(productionServiceCount, float64(index)/productionPartCount))
	}
	for index := getBound(partIndex); index <= getBound(partIndex+1); index++ {
		services = append(services, formatProductionService(index))
	}
	return services
}

// planProductionJoins returns the joins of the period that starts at time 0. The SortedRun of an object is its index in its round.
func planProductionJoins() (joins [][]catalog.Object) {
	var parts []catalog.Object
	for start := int64(0); start < productionJoinPeriod; start += productionRoundLength {
		for index := range uint64(productionPartCount) {
			parts = append(parts, catalog.Object{
				Size: productionPartBytes, SortedRun: index, MinKey: newKey("service_name", listPartServices(index)[0]),
				Section: model.Section{TimeRange: model.TimeRange{Min: start - int64(time.Second), Max: start + productionRoundLength - 1}},
			})
		}
	}
	for len(parts) > 0 {
		for _, group := range compact.PlanJoins(parts, 64<<20) {
			joins, parts = append(joins, group), parts[len(group):]
		}
	}
	return joins
}

// describeProductionJoin sets the metadata of object, which joins parts in the period that starts at periodStart.
func describeProductionJoin(object catalog.Object, parts []catalog.Object, periodStart int64) catalog.Object {
	services := map[string]bool{}
	for _, part := range parts {
		object.Size += part.Size
		if len(services) == 0 || part.SortedRun != parts[0].SortedRun {
			for _, service := range listPartServices(part.SortedRun) {
				services[service] = true
			}
		}
	}
	timeRange := model.TimeRange{Min: periodStart + parts[0].Section.TimeRange.Min, Max: periodStart + parts[len(parts)-1].Section.TimeRange.Max}
	object.Section.TimeRange, object.Section.Length = timeRange, object.Size
	object.IsChecked, object.IsSealed, object.IsJoined = true, true, true
	rollup := catalog.Rollup{LabelNames: []string{"cluster", "container", "namespace", "pod", "service_name"}, Services: slices.Sorted(maps.Keys(services))}
	rollup.LabelValues = map[string][]string{"cluster": {"eu-1", "us-1"}, "namespace": {"of-" + rollup.Services[0]}}
	totals := catalog.Totals{}
	for service := range services {
		for period := catalog.GetPeriod(timeRange.Min); period <= catalog.GetPeriod(timeRange.Max); period += 2 {
			count := int64(1_000_000 / len(services))
			total := totals.GetOrCreate(catalog.TotalKey{Service: service, Period: period})
			total.RawBytes = 800 * count
			copy(total.EntryCounts[1:], []int64{count / 10, count, count / 20, count / 100})
		}
	}
	object.SetKeyBounds(newKey("service_name", rollup.Services[0]), newKey("service_name", rollup.Services[len(services)-1]))
	mustSucceed(0, rollup.SetTotals(totals))
	mustSucceed(0, object.SetRollup(rollup))
	return object
}

// BenchmarkColdProductionMonth needs about 6 GB of memory. Each query has new nodes, and each bucket request takes 35 ms. Only one
// object of each day exists, which holds a late line and has no roll-up.
func BenchmarkColdProductionMonth(b *testing.B) {
	stored, joins := newTestCluster(b, 3), planProductionJoins()
	// Appended pages stay half full.
	store := catalog.NewStore(catalog.Config{Bucket: stored.store, PageLimits: catalog.PageLimits{RootObjects: 128, LeafObjects: 1024, Children: 256}})
	steps := logql.Steps{Start: testStart - 30*productionDayLength, End: testStart, Step: hourNanoseconds}
	objectCount := 0
	for dayStart := steps.Start; dayStart < steps.End; dayStart += productionDayLength {
		transaction := mustSucceed(store.Begin(b.Context(), testTenant))
		late := model.Run{Key: newKey("service_name", "late"), Entries: []model.Entry{{Timestamp: dayStart + productionDayLength/2, Line: []byte("late")}}}
		objects := stored.uploadRun(transaction, []model.Run{late}, runLayout{isChecked: true, objectEntries: 1})
		for start := dayStart; start < dayStart+productionDayLength; start += productionJoinPeriod {
			for _, parts := range joins {
				objects = append(objects, describeProductionJoin(transaction.NewObject(), parts, start))
			}
		}
		objectCount += len(objects)
		for _, key := range mustSucceed(transaction.Commit(b.Context(), catalog.Change{Add: objects})) {
			mustSucceed(0, stored.store.Delete(b.Context(), key))
		}
	}
	var requestCount atomic.Int64
	stored.store.SetHook(func(_ context.Context, _ bucket.Operation, _ string, run func() error) error {
		requestCount.Add(1)
		time.Sleep(35 * time.Millisecond)
		return run()
	})
	histogram := mustSucceed(logql.Parse(`sum by (level, detected_level) (count_over_time({service_name=~".+"} | drop __error__ [1h]))`))
	for name, runQuery := range map[string]func(*testNode){
		"histogram": func(node *testNode) {
			mustSucceed(node.Metrics.QueryMetric(b.Context(), metrics.Request{Tenant: testTenant, Query: histogram, Steps: steps}))
		},
		"volume": func(node *testNode) {
			grouping := labels.VolumeGrouping{LabelNames: []string{model.ServiceNameLabel}}
			series, _, err := node.Labels.GetVolume(b.Context(), labels.VolumeRequest{Tenant: testTenant, Steps: steps, Limit: 100, Grouping: grouping})
			mustSucceed(series, err)
		},
		"label values": func(node *testNode) {
			request := labels.Request{Tenant: testTenant, TimeRange: model.TimeRange{Min: steps.Start, Max: steps.End}}
			mustSucceed(node.Labels.GetLabelValues(b.Context(), request, "namespace"))
		},
	} {
		b.Run(name, func(b *testing.B) {
			requestCount.Store(0)
			for b.Loop() {
				cold := newTestCluster(b, 3, func(config *query.Config) {
					config.Bucket, config.Memory = bucket.NewSharded(stored.store), memorytest.NewManager(b, 4<<30)
					config.Catalog = catalog.New(catalog.Config{Bucket: stored.store, CacheBytes: 64 << 20})
				})
				cold.publishedThrough = testStart
				runQuery(cold.queriers[0])
			}
			b.ReportMetric(float64(requestCount.Load())/float64(b.N), "requests/op")
			b.ReportMetric(float64(objectCount), "objects")
		})
	}
}
