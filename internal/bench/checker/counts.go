package checker

import (
	"math"

	"ringlog/internal/bench/workload"
	"ringlog/internal/client"
	"ringlog/internal/model"
)

// countBounds are the numbers of lines that were acknowledged before a search, and that were sent and not refused.
type countBounds struct {
	acknowledged, sent int32
}

// expectedCounts holds the bounds of each interval of a count, for each group that has a line.
type expectedCounts struct {
	search *Search
	groups map[string][]countBounds
}

func (e *expectedCounts) getInterval(timestamp int64) int64 {
	return (timestamp - e.search.Start) / int64(e.search.Step)
}

func (e *expectedCounts) addBounds(group string, timestamp int64, added countBounds) {
	intervals := e.groups[group]
	if intervals == nil {
		intervals = make([]countBounds, e.getInterval(e.search.End))
		e.groups[group] = intervals
	}
	bounds := &intervals[e.getInterval(timestamp)]
	bounds.sent += added.sent
	bounds.acknowledged += added.acknowledged
}

func (h *History) getGroup(search *Search, line workload.Line) string {
	switch search.GroupBy {
	case model.DetectedLevelLabel:
		return line.GetLevel().String()
	case model.ServiceNameLabel:
		return workload.GetServiceName(line.Service)
	case workload.PodLabel:
		return h.workload.GetPodName(line)
	}
	return ""
}

// computeBounds returns, for each group that has a line, the bounds of each interval of search.
func (h *History) computeBounds(search *Search, mark Mark) map[string][]countBounds {
	expected := expectedCounts{search, map[string][]countBounds{}}
	if search.canUseEventCounts() {
		h.sumEventCounts(&expected, mark)
		return expected.groups
	}
	for _, record := range h.copyRecords(search) {
		bounds := countBounds{sent: 1}
		if record.isAcknowledgedBy(mark) {
			bounds.acknowledged = 1
		}
		for line := range h.selectLines(search, record.Push) {
			expected.addBounds(h.getGroup(search, line), line.Timestamp, bounds)
		}
	}
	return expected.groups
}

func (h *History) checkCounts(search *Search, mark Mark, answer []client.Series) *Violation {
	groups := h.computeBounds(search, mark)
	smallestCount := math.Inf(1)
	for _, series := range answer {
		if search.groupsByCluster(h.workload) && series.Labels.Get(workload.ClusterLabel) != h.workload.GetClusterName() {
			continue
		}
		name := series.Labels.Get(search.GroupBy)
		intervals := groups[name]
		for _, sample := range series.Samples {
			index := int(math.Round(float64(sample.Timestamp-search.Start)/float64(search.Step))) - 1
			var bounds countBounds
			if index >= 0 && index < len(intervals) {
				// Clearing the bounds marks the interval as answered, and rejects a second sample for it.
				bounds, intervals[index] = intervals[index], countBounds{}
			}
			if !(sample.Value >= float64(bounds.acknowledged) && sample.Value <= float64(bounds.sent)) {
				return newCountViolation(name, index, sample.Value, bounds)
			}
			smallestCount = min(smallestCount, sample.Value)
		}
	}
	largestOmittedCount := 0.0
	if search.TopCount > 0 && len(answer) == search.TopCount {
		largestOmittedCount = smallestCount
	}
	for name, intervals := range groups {
		for index, bounds := range intervals {
			if float64(bounds.acknowledged) > largestOmittedCount {
				return newCountViolation(name, index, 0, bounds)
			}
		}
	}
	return nil
}

func newCountViolation(group string, intervalIndex int, actual float64, bounds countBounds) *Violation {
	return newViolation(WrongCount, "group %q has %v lines in interval %d; %d were acknowledged and %d were sent",
		group, actual, intervalIndex, bounds.acknowledged, bounds.sent)
}
