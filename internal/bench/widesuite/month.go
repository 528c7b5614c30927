package widesuite

import (
	"math"
	"slices"
	"strconv"

	"ringlog/internal/bench/workload"
)

// quantileRank is the argument of quantile_over_time in kindQuantile.
const quantileRank = 0.99

// GetP99Query returns the 99th percentile of a JSON field by service.
func GetP99Query() Query {
	return Query{Name: "p99 by service", kind: kindQuantile, format: workload.FormatNameJSON, getGroup: getServiceName, getValue: line.GetDuration,
		logQL: `quantile_over_time(0.99, $S | json | unwrap duration_ms $R) by (service_name)`}
}

// GetLevelHistogramQuery returns the count of all lines by level.
func GetLevelHistogramQuery() Query {
	return Query{Name: "level histogram", getGroup: func(l line) string { return l.GetLevel().String() },
		logQL: `sum by (detected_level) (count_over_time($S $R))`}
}

// NewRareWordQuery returns a search of all services for the request ID of needle, which is a word of its text.
func NewRareWordQuery(needle workload.Line) Query {
	filter := workload.NewRequestFilter(needle)
	return Query{Name: "rare word", kind: kindLines, limit: lineLimit, selects: filter.Matches, logQL: `$S ` + filter.LogQL}
}

// NewAbsentWordQuery returns a search of all services for a word of letters that no line has. Each needle gives another word.
func NewAbsentWordQuery(needle workload.Line) Query {
	const filterKindCount = 3 // The first kind is a word.
	_, pushIndex, _ := needle.ID.Split()
	filter := workload.NewAbsentFilter(filterKindCount * pushIndex)
	return Query{Name: "absent word", kind: kindLines, limit: lineLimit, selects: filter.Matches, logQL: `$S ` + filter.LogQL}
}

// NewIDFieldQuery returns a search for the JSON line needle by the value of its ID field.
func NewIDFieldQuery(needle workload.Line) Query {
	return Query{Name: "ID as a JSON field", kind: kindLines, format: workload.FormatNameJSON, limit: lineLimit,
		selects: func(l line) bool { return l.ID == needle.ID }, logQL: `$S | json | event_id=` + strconv.Quote(needle.GetEventID())}
}

// ListDashboardPanels returns the ten metric queries of a dashboard.
func ListDashboardPanels() []Query {
	panels := []Query{
		GetLevelHistogramQuery(), GetP99Query(),
		{Name: "count by service", getGroup: getServiceName, logQL: `sum by (service_name) (count_over_time($S $R))`},
	}
	for _, query := range listJSONQueries(line{}) {
		if query.format = workload.FormatNameJSON; query.kind != kindLines && query.Name != "unpack" {
			panels = append(panels, query)
		}
	}
	return panels
}

// formatStepGroup returns the key in an Answer of a group's sample at timestamp.
func formatStepGroup(group string, timestamp int64) string {
	return group + "@" + strconv.FormatInt(timestamp, 10)
}

// ComputeRangeAnswer is ComputeAnswer for a target with a Step, whose range need not enclose all lines of a metric query.
func (q Query) ComputeRangeAnswer(load *workload.Workload, pushes []workload.Push, target Target) Answer {
	start, end, step := target.Start.UnixNano(), target.End.UnixNano(), int64(target.Step)
	bySteps := q
	if q.kind != kindLines {
		pushes = slices.DeleteFunc(slices.Clone(pushes), func(push workload.Push) bool { return push.Timestamp <= start })
		bySteps.selects = func(l line) bool {
			return start < l.Timestamp && l.Timestamp <= end && (q.selects == nil || q.selects(l))
		}
		bySteps.getGroup = func(l line) string { return formatStepGroup(q.findGroup(l), end-(end-l.Timestamp)/step*step) }
	}
	return bySteps.ComputeAnswer(load, pushes, false)
}

// computeQuantile interpolates between the two of values that are nearest to quantileRank. It sorts values.
func computeQuantile(values []float64) float64 {
	slices.Sort(values)
	index, weight := math.Modf(quantileRank * float64(len(values)-1))
	return values[int(index)]*(1-weight) + values[min(int(index)+1, len(values)-1)]*weight
}
