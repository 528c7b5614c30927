package checker

import (
	"ringlog/internal/bench/workload"
	"ringlog/internal/client"
)

// Total bounds the number of lines that one generator has stored for one tenant.
type Total struct {
	Acknowledged int64 `json:"acknowledged,omitempty"`
	// Sent includes Acknowledged, and excludes the pushes that were refused with 429.
	Sent int64 `json:"sent,omitempty"`
}

// GetTotal returns the bounds of all lines of tenant.
func (h *History) GetTotal(tenant int) (total Total) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	lineCount := int64(h.workload.LinesPerPush)
	for _, record := range h.byTenant[tenant].filterRecords(func(r *record) bool { return !r.isRefused && h.isOwn(r.Push) }) {
		if total.Sent += lineCount; record.acknowledgedAt != 0 {
			total.Acknowledged += lineCount
		}
	}
	return total
}

// CheckTotals returns nil if answer, a count of all lines of a tenant by workload.ClusterLabel in one interval, is
// within the totals of the clusters.
func CheckTotals(totalsByCluster map[string]Total, answer []client.Series) *Violation {
	counts := map[string]float64{}
	for cluster := range totalsByCluster {
		counts[cluster] = 0
	}
	for _, series := range answer {
		for _, sample := range series.Samples {
			counts[series.Labels.Get(workload.ClusterLabel)] += sample.Value
		}
	}
	for cluster, count := range counts {
		if total := totalsByCluster[cluster]; !(count >= float64(total.Acknowledged) && count <= float64(total.Sent)) {
			return newViolation(WrongCount, "cluster %q has %v lines; %d were acknowledged and %d were sent",
				cluster, count, total.Acknowledged, total.Sent)
		}
	}
	return nil
}
