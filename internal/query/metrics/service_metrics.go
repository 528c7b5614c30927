package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// serviceMetrics shows why counts repeat work, and what they wait for.
type serviceMetrics struct {
	tableCounts               *prometheus.CounterVec
	restarts, regroupedProbes prometheus.Counter
	phaseDurations            *prometheus.HistogramVec
}

func newServiceMetrics(registerer prometheus.Registerer) serviceMetrics {
	factory := promauto.With(registerer)
	return serviceMetrics{
		tableCounts: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "ringlog_querier_table_counts_total",
			Help: "Counts that asked the tables for copies, by result and by what the query did next.",
		}, []string{"result", "next"}),
		restarts: factory.NewCounter(prometheus.CounterOpts{
			Name: "ringlog_querier_count_restarts_total",
			Help: "Aggregations that started again because an object of their base was replaced.",
		}),
		regroupedProbes: factory.NewCounter(prometheus.CounterOpts{
			Name: "ringlog_querier_regrouped_probes_total",
			Help: "Comparisons that divided their objects among the workers by time, and not by cache.",
		}),
		phaseDurations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "ringlog_querier_count_phase_seconds", Buckets: []float64{0.1, 0.3, 1, 3},
			Help: "Durations of the phases of aggregations: base, table_begin, table_rows, comparison and subqueries.",
		}, []string{"phase"}),
	}
}

func (m serviceMetrics) observePhase(phase string, startTime time.Time) {
	m.phaseDurations.WithLabelValues(phase).Observe(time.Since(startTime).Seconds())
}
