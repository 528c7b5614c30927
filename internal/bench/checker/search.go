package checker

import (
	"fmt"
	"strings"
	"time"

	"ringlog/internal/bench/workload"
	"ringlog/internal/client"
	"ringlog/internal/model"
)

// Search is a query whose answer a History can check: a log search if Limit is positive, and otherwise a count.
type Search struct {
	Tenant int
	// IsSingleService restricts the search to Service.
	IsSingleService bool
	Service         uint32
	// CoversAllGenerators states that Tenant is IncidentTenant, and that the History has the pushes of all generators.
	CoversAllGenerators bool
	// IsOwnClusterOnly restricts the search to the streams of this generator. Otherwise the lines of other
	// generators are in the answer too, and without CoversAllGenerators are checked only for order and duplicates.
	IsOwnClusterOnly bool
	Filter           workload.Filter
	// The search covers Start <= timestamp < End, in Unix nanoseconds.
	Start, End int64

	// Limit is the number of lines that a log search returns: the oldest if Forward is set, else the newest.
	Limit   int
	Forward bool

	// Step is the length of each interval of a count: whole seconds that divide End - Start. See WithStep.
	Step time.Duration
	// GroupBy is "", model.DetectedLevelLabel, model.ServiceNameLabel or workload.PodLabel.
	GroupBy string
	// TopCount, unless it is 0, keeps only that many of the largest groups. It requires a single interval.
	TopCount int
}

// WithStep returns s as a count over intervals of step, with End extended to the end of the last one. A step of 0
// selects a single interval.
func (s Search) WithStep(step time.Duration) Search {
	length := time.Duration(s.End - s.Start)
	s.Step = step
	if step == 0 {
		s.Step = length.Truncate(time.Second) + time.Second
	}
	s.End = s.Start + int64((length+s.Step-1)/s.Step*s.Step)
	return s
}

func (s *Search) selectsLine(line workload.Line) bool {
	return s.Start <= line.Timestamp && line.Timestamp < s.End && line.Tenant == s.Tenant &&
		(!s.IsSingleService || line.Service == s.Service) && s.Filter.Matches(line)
}

// GetSelector returns the stream selector of s, which is valid in LogQL and in LogsQL.
func (s Search) GetSelector(load *workload.Workload) string {
	selector := "{" + workload.AllStreamsMatcher
	if load.Content == workload.ContentWide {
		selector = "{" + model.ServiceNameLabel + `=~".+"` // the only label that OTLP streams share with the others
	}
	if s.IsSingleService {
		selector += fmt.Sprintf(", %s=%q", model.ServiceNameLabel, workload.GetServiceName(s.Service))
	}
	if s.IsOwnClusterOnly && load.GeneratorCount > 1 {
		selector += fmt.Sprintf(", %s=%q", workload.ClusterLabel, load.GetClusterName())
	}
	return selector + "}"
}

func (s Search) groupsByCluster(load *workload.Workload) bool {
	return load.GeneratorCount > 1 && !s.CoversAllGenerators
}

// GetGroupLabels returns the labels that the count s groups by. They separate the lines of different generators.
func (s Search) GetGroupLabels(load *workload.Workload) []string {
	labels := strings.Fields(s.GroupBy)
	if s.groupsByCluster(load) {
		labels = append(labels, workload.ClusterLabel)
	}
	return labels
}

// GetQuery returns s in LogQL.
func (s Search) GetQuery(load *workload.Workload) client.Query {
	expression := strings.TrimSpace(s.GetSelector(load) + " " + s.Filter.LogQL)
	if s.Limit > 0 {
		return client.Query{Expression: expression, Start: s.Start, End: s.End, Limit: s.Limit, Forward: s.Forward}
	}
	grouping := ""
	if labels := s.GetGroupLabels(load); len(labels) > 0 {
		grouping = " by (" + strings.Join(labels, ", ") + ") "
	}
	expression = fmt.Sprintf("sum%s(count_over_time(%s [%ds]))", grouping, expression, s.Step/time.Second)
	if s.TopCount > 0 {
		expression = fmt.Sprintf("topk(%d, %s)", s.TopCount, expression)
	}
	// An evaluation at t covers t - Step < timestamp <= t.
	return client.Query{Expression: expression, Start: s.Start + int64(s.Step) - 1, End: s.End - 1, Step: s.Step}
}
