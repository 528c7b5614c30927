package query_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/logql"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/query/labels"
	"ringlog/internal/query/logs"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/storage/compact"
)

// The tenant sends 600 MB/s in Zipf-skewed services. Each round has 25 parts of 48 MB, which are stored in an eighth of that.
// The parts of the last 3 hours are not joined yet.
const (
	monthServiceCount = 200
	monthRoundParts   = 25
	monthPartBytes    = 48e6
	monthRound        = int64(2 * time.Second)
	monthPeriod       = int64(30 * time.Minute)
	monthPeriodCount  = 30 * 48
	unjoinedPeriods   = 6
	// sampledPeriod is the first of the two periods in the middle of the month whose objects exist.
	sampledPeriod   = monthPeriodCount / 2
	searchedService = 100
)

// monthObject is an object of the period that starts at time 0.
type monthObject struct {
	timeRange model.TimeRange
	// serviceBytes is keyed by the number of the service.
	serviceBytes map[int]int64
}

func newMonthKey(service int, pod int64) model.StreamKey {
	return newKey("service_name", fmt.Sprintf("service-%03d", service), "env", "prod", "namespace", "shop", "pod", fmt.Sprint("pod-", service, "-", pod))
}

// planMonthPeriod returns the objects of one period, before and after the planner has joined them.
func planMonthPeriod() (parts, joined []monthObject) {
	var totalWeight, offset float64
	for rank := range monthServiceCount {
		totalWeight += 1 / float64(rank+1)
	}
	var round [monthRoundParts]map[int]int64
	for service, rank := range rand.New(rand.NewPCG(1, 2)).Perm(monthServiceCount) {
		for end := min(offset+monthRoundParts/totalWeight/float64(rank+1), monthRoundParts); offset < end; {
			part := int(offset)
			if round[part] == nil {
				round[part] = map[int]int64{}
			}
			next := min(end, float64(part+1))
			round[part][service] = int64((next - offset) * monthPartBytes)
			offset = next
		}
	}
	var due []catalog.Object
	for start := int64(0); start < monthPeriod; start += monthRound {
		for _, serviceBytes := range &round {
			part := monthObject{model.TimeRange{Min: start, Max: start + monthRound - 1}, serviceBytes}
			object := part.describeObject()
			object.SortedRun = uint64(len(parts))
			due = append(due, object)
			parts = append(parts, part)
		}
	}
	for len(due) > 0 {
		for _, group := range compact.PlanJoins(due, 64<<20) {
			result := monthObject{model.EmptyTimeRange, map[int]int64{}}
			for _, object := range group {
				result.timeRange = result.timeRange.Union(object.Section.TimeRange)
				for service, size := range parts[object.SortedRun].serviceBytes {
					result.serviceBytes[service] += size
				}
			}
			joined = append(joined, result)
			due = due[len(group):]
		}
	}
	return parts, joined
}

func (m monthObject) describeObject() catalog.Object {
	object, builder := catalog.Object{IsDense: true, IsChecked: true, Section: model.Section{TimeRange: m.timeRange}}, catalog.NewRollupBuilder()
	builder.AddLabelNames([]string{"env", "namespace", "pod", "service_name"})
	services := slices.Sorted(maps.Keys(m.serviceBytes))
	for _, service := range services {
		builder.AddService(string(newMonthKey(service, 0).Get(model.ServiceNameLabel)), m.serviceBytes[service])
		object.Section.RawBytes += m.serviceBytes[service]
	}
	object.Size = object.Section.RawBytes / 8
	object.SetKeyBounds(newMonthKey(services[0], 0), append(newMonthKey(services[len(services)-1], 9999), 0xFF))
	mustSucceed(0, object.SetRollup(builder))
	return object
}

// uploadMonthObject stores a sample of the entries of object: 100 of searchedService, and one of each other service.
func (c *testCluster) uploadMonthObject(object *catalog.Object, template monthObject, period int64) {
	writer, bounds := block.NewObjectWriter(nil, block.FastOptions), object.Section.TimeRange
	for _, service := range slices.Sorted(maps.Keys(template.serviceBytes)) {
		run := model.Run{Key: newMonthKey(service, period), Entries: []model.Entry{{Timestamp: bounds.Min, Line: []byte("first")}}}
		for index := int64(98); index >= 0 && service == searchedService; index-- {
			run.Entries = append(run.Entries, model.Entry{Timestamp: bounds.Max - index*(bounds.Max-bounds.Min)/100, Line: []byte("line")})
		}
		mustSucceed(0, writer.WriteRun(run))
	}
	stored := mustSucceed(writer.EndSection(testTenant)).Section
	stored.TimeRange = bounds
	stored.RawBytes = object.Section.RawBytes
	object.Section = stored
	data, _, err := writer.Finish()
	mustSucceed(0, c.store.Put(c.t.Context(), object.Key(), mustSucceed(data, err)))
}

// publishMonth commits the manifest of 30 days from start. Only the objects at both ends and of sampledPeriod are stored.
func (c *testCluster) publishMonth(start int64) (objectCount int) {
	store := catalog.NewStore(catalog.Config{Bucket: c.store})
	parts, templates := planMonthPeriod()
	var described []catalog.Object
	for period := range int64(monthPeriodCount) {
		isJoined := period < monthPeriodCount-unjoinedPeriods
		if period == monthPeriodCount-unjoinedPeriods {
			templates = parts
			described = nil
		}
		for _, template := range templates[len(described):] {
			described = append(described, template.describeObject())
		}
		transaction, objects := mustSucceed(store.Begin(c.t.Context(), testTenant)), slices.Clone(described)
		for index := range objects {
			object := &objects[index]
			object.ID = transaction.NewObject().ID
			object.SortedRun = object.ID.Sequence
			object.IsJoined = isJoined
			object.IsSealed = isJoined
			object.Section.Tenant = testTenant
			object.Section.TimeRange.Min += start + period*monthPeriod
			object.Section.TimeRange.Max += start + period*monthPeriod
			if period == 0 || period >= monthPeriodCount-2 || period/2 == sampledPeriod/2 {
				c.uploadMonthObject(object, templates[index], period)
			}
		}
		for _, key := range mustSucceed(transaction.Commit(c.t.Context(), catalog.Change{Add: objects})) {
			mustSucceed(0, c.store.Delete(c.t.Context(), key))
		}
		objectCount += len(objects)
	}
	c.publishedThrough = testRange.Max
	return objectCount
}

// BenchmarkLargestTenant queries a shard of 20 nodes with cold caches, at a bucket latency of 20 ms.
func BenchmarkLargestTenant(b *testing.B) {
	var rings struct{ ring.Provider }
	c := newTestCluster(b, 20, func(config *query.Config) {
		config.Rings = &rings
		config.Memory = memorytest.NewManager(b, 4<<30)
		config.Catalog = catalog.New(catalog.Config{Bucket: config.Bucket, CacheBytes: 4})
	})
	c.ring = ringtest.Modify(b, c.ring, func(state *ring.State) { state.Placements[0].DefaultShardSize = len(c.queriers) })
	rings.Provider = ring.NewStaticProvider(c.ring)
	start := testStart - monthPeriodCount*monthPeriod
	fmt.Println("objects:", c.publishMonth(start))
	c.setStoreLatency(20 * time.Millisecond)
	node, middle := c.queriers[0], start+sampledPeriod*monthPeriod
	month := labels.Request{Tenant: testTenant, TimeRange: model.TimeRange{Min: start + monthPeriod/2 + 1, Max: testStart - 1e9}}
	minute := model.TimeRange{Min: middle + monthPeriod/2, Max: middle + monthPeriod/2 + int64(time.Minute)}
	searchLines := func(text string, timeRange model.TimeRange) int {
		request := newLogRequest(text, logs.Backward, 100)
		request.TimeRange = timeRange
		return len(mustSucceed(node.Logs.QueryLogs(b.Context(), request)).Entries)
	}
	countPods := func(hourStart int64) int {
		return len(mustSucceed(node.Labels.GetLabelValues(b.Context(), labels.Request{
			Tenant: testTenant, Selectors: []model.Selector{mustSucceed(logql.ParseSelector(`{env="prod"}`))},
			TimeRange: model.TimeRange{Min: hourStart, Max: hourStart + 2*monthPeriod - 1},
		}, "pod")))
	}
	service := fmt.Sprintf(`{service_name="service-%03d"}`, searchedService)
	cases := []struct {
		name          string
		expectedCount int
		countResults  func() int
	}{
		{"newest lines", 100, func() int { return searchLines(service, month.TimeRange) }},
		{"minute of a service", 100, func() int { return searchLines(service, minute) }},
		{"minute of all services", 100, func() int { return searchLines(`{env="prod"}`, minute) }},
		{"label names", 4, func() int { return len(mustSucceed(node.Labels.GetLabelNames(b.Context(), month))) }},
		{"services", monthServiceCount, func() int { return len(mustSucceed(node.Labels.GetLabelValues(b.Context(), month, "service_name"))) }},
		{"volume", monthServiceCount, func() int {
			series, _, err := node.Labels.GetVolume(b.Context(), newServiceVolumeRequest(nil, logql.Steps{Start: month.TimeRange.Min, End: month.TimeRange.Max}))
			return len(mustSucceed(series, err))
		}},
		{"pods of an old hour", 2 * monthServiceCount, func() int { return countPods(middle) }},
		{"pods of the last hour", 2 * monthServiceCount, func() int { return countPods(testStart - 2*monthPeriod) }},
	}
	measureCases := func(b *testing.B, firstCase, queryCount int) {
		b.ReportAllocs()
		for b.Loop() {
			for _, querier := range c.queriers {
				querier.config.Memory.ClearCache()
			}
			var group sync.WaitGroup
			for index := range queryCount {
				group.Go(func() {
					tested := cases[(firstCase+index)%len(cases)]
					if actual := tested.countResults(); actual != tested.expectedCount {
						b.Errorf("%s: %d results; expected %d", tested.name, actual, tested.expectedCount)
					}
				})
			}
			group.Wait()
		}
	}
	for index, tested := range cases {
		b.Run(tested.name, func(b *testing.B) { measureCases(b, index, 1) })
	}
	b.Run("twenty at once", func(b *testing.B) { measureCases(b, 0, 20) })
}
