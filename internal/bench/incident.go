package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"ringlog/internal/bench/checker"
	"ringlog/internal/bench/workload"
	"ringlog/internal/model"
	"ringlog/internal/wait"
)

const (
	incidentRange = 15 * time.Minute
	incidentStep  = 10 * time.Second
	// historySyncInterval bounds the age of the acknowledgements of other generators that an answer need not reflect.
	historySyncInterval = 100 * time.Millisecond
	// rareMatchCount is the mean number of lines of a service in incidentRange that have one order ID.
	rareMatchCount = 30
	// maxLineDraws bounds the search for a line whose ID has not been searched for.
	maxLineDraws = 10_000
	// One of newTextPeriod searches of operationCommon has a new text. For each newFilterPeriod searches of
	// operationFilter, there is one of operationNewFilter.
	newTextPeriod   = 10
	newFilterPeriod = 30
)

var incidentKinds = []string{operationCommon, operationRare, operationAbsent, operationTrace, operationHistogram, operationFilter}

// runIncidentSearches sends the incident mix from generator 0 until scheduleContext ends.
func (r *run) runIncidentSearches(scheduleContext, ctx context.Context) error {
	if !r.isCoordinator() || r.Searches.IncidentsPerSecond == 0 {
		return nil
	}
	var searches sync.WaitGroup
	defer searches.Wait()
	scheduleContext, cancel := context.WithCancel(scheduleContext)
	defer cancel()
	searches.Go(func() {
		rate := r.Searches.IncidentsPerSecond * float64(len(incidentKinds))
		r.runSchedule(scheduleContext, rate, 0, forever, func(index int, scheduledTime time.Time) {
			r.measureIncidentSearch(ctx, incidentKinds[index%len(incidentKinds)], index/len(incidentKinds), scheduledTime)
		})
	})
	searches.Go(func() {
		rate := r.Searches.IncidentsPerSecond / newFilterPeriod
		r.runSchedule(scheduleContext, rate, time.Duration(float64(time.Second)/rate/2), forever, func(index int, scheduledTime time.Time) {
			r.measureIncidentSearch(ctx, operationNewFilter, index, scheduledTime)
		})
	})
	for wait.Sleep(scheduleContext, historySyncInterval) {
		if err := r.syncHistory(ctx); err != nil {
			return err
		}
	}
	return nil
}

// measureIncidentSearch counts the latency from the moment when the search is chosen, which scans the history. That hides no
// delay of the servers, since the schedule waits for no answer.
func (r *run) measureIncidentSearch(ctx context.Context, kind string, index int, scheduledTime time.Time) {
	search := r.newIncidentSearch(kind, index)
	o := r.newOperation(kind, search.Tenant, time.Now())
	o.lag = o.scheduledTime.Sub(scheduledTime)
	r.measureSearch(ctx, o, search)
}

// newServiceSearch returns a search for the newest lines of one service in incidentRange.
func (r *run) newServiceSearch(tenant, service int) checker.Search {
	search := r.newSearchUntilNow(tenant)
	search.Start = max(search.Start, search.End-int64(incidentRange))
	search.IsSingleService = true
	search.Service = uint32(service)
	search.Limit = searchLimit
	return search
}

// newIncidentSearch returns the search of kind with index. Even indexes select a service that has hot streams.
func (r *run) newIncidentSearch(kind string, index int) checker.Search {
	serviceCount := r.load.GetServiceCount(checker.IncidentTenant)
	service := rand.IntN(min(serviceCount, workload.HotServiceCount))
	if index%2 == 1 && serviceCount > workload.HotServiceCount {
		service = workload.HotServiceCount + rand.IntN(serviceCount-workload.HotServiceCount)
	}
	search := r.newServiceSearch(checker.IncidentTenant, service)
	search.CoversAllGenerators = true
	switch kind {
	case operationCommon:
		// The offset alternates the new texts between the services with and without hot streams.
		if search.Filter = r.drawCommonFilter(); index%newTextPeriod == index/newTextPeriod%2 {
			search.Filter = r.drawNewCommonFilter()
		}
	case operationFilter:
		search.Filter = r.drawCommonFilter()
	case operationNewFilter:
		search.Filter = r.drawNewCommonFilter()
	case operationRare:
		search.Filter = r.drawUnusedFilter(search, workload.Line.HasOrderID, r.load.NewOrderFilter)
	case operationTrace:
		search.Filter = r.drawUnusedFilter(search, workload.Line.HasTraceID, workload.NewTraceFilter)
	case operationAbsent:
		search.Filter = r.drawAbsentFilter()
	}
	if kind == operationHistogram || kind == operationFilter || kind == operationNewFilter {
		return toHistogram(search)
	}
	return search
}

// toHistogram returns the count of search by level. Half of the results are aligned to their step, as dashboards do.
func toHistogram(search checker.Search) checker.Search {
	alignment := int64([]time.Duration{incidentStep, checker.CountResolution}[rand.IntN(2)])
	search.Start -= (search.Start - 1) % alignment
	search.Limit = 0
	search.GroupBy = model.DetectedLevelLabel
	return search.WithStep(incidentStep)
}

func (r *run) drawCommonFilter() workload.Filter {
	if r.load.Content == workload.ContentRegular {
		return workload.SubstringFilter
	}
	return workload.CommonFilters[rand.IntN(len(workload.CommonFilters))]
}

// drawNewCommonFilter returns a text that no search of the last half hour had, at the default rates.
func (r *run) drawNewCommonFilter() workload.Filter {
	if r.load.Content == workload.ContentRegular {
		return workload.SubstringFilter
	}
	return r.newCommonFilters[int(r.newTextCount.Add(1))%len(r.newCommonFilters)]
}

func (r *run) drawAbsentFilter() workload.Filter {
	return workload.NewAbsentFilter(int(r.absentTextCount.Add(1)))
}

// drawUnusedFilter returns a filter, which no earlier search had, for the ID of a random acknowledged line of search.
// In the first moments of a load there may be no such line, and the filter selects nothing.
func (r *run) drawUnusedFilter(search checker.Search, hasID func(workload.Line) bool, newFilter func(workload.Line) workload.Filter) workload.Filter {
	for range maxLineDraws {
		for line := range r.history.DrawLines(search) {
			if !hasID(line) {
				continue
			}
			filter := newFilter(line)
			if _, isUsed := r.usedFilters.LoadOrStore(filter.LogQL, true); !isUsed {
				return filter
			}
		}
	}
	return r.drawAbsentFilter()
}

// runOtherSearches alternates the common text and the histogram over the other tenants, until scheduleContext ends.
func (r *run) runOtherSearches(scheduleContext, ctx context.Context) {
	if r.load.TenantCount == 1 || !r.load.IsSender() {
		return
	}
	rate := r.Searches.OthersPerSecond / float64(r.load.GetSenderCount())
	r.runSchedule(scheduleContext, rate, 0, forever, func(index int, scheduledTime time.Time) {
		tenant := 1 + rand.IntN(r.load.TenantCount-1)
		search := r.newServiceSearch(tenant, rand.IntN(r.load.GetServiceCount(tenant)))
		if index%2 == 0 {
			search.Filter = r.drawCommonFilter()
		} else {
			search = toHistogram(search)
		}
		r.measureSearch(ctx, r.newOperation(operationOther, tenant, scheduledTime), search)
	})
}
