package table

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type serviceMetrics struct {
	tableBytes                                     prometheus.Gauge
	evictions, loadedRows, decodedRows, moves      prometheus.Counter
	omittedRecords, restoredClaims, forwardedCalls prometheus.Counter
	uncheckedRows, resubmissions, repeatedWrites   *prometheus.CounterVec
	groups                                         *prometheus.CounterVec
	phaseDurations                                 *prometheus.HistogramVec
}

func newServiceMetrics(registerer prometheus.Registerer) serviceMetrics {
	const prefix = "ringlog_table_"
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	newCounters := func(name, label, help string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, []string{label})
	}
	return serviceMetrics{
		tableBytes:     factory.NewGauge(prometheus.GaugeOpts{Name: prefix + "bytes", Help: "Memory of this node's tables."}),
		evictions:      newCounter("evictions_total", "Steps by which a shortage of memory shortened a table's horizon."),
		loadedRows:     newCounter("loaded_rows_total", "Rows that this node's tables requested from workers."),
		decodedRows:    newCounter("decoded_rows_total", "Rows that this node computed from stored objects."),
		omittedRecords: newCounter("omitted_records_total", "Records that this node left to the slice of another replica."),
		restoredClaims: newCounter("restored_claims_total", "Claims that this node repeated at a new table."),
		forwardedCalls: newCounter("forwarded_calls_total", "Calls that this node passed on, because it is not their tenant's owner."),
		uncheckedRows:  newCounters("unchecked_rows_total", "cause", "Entries of this node's slices that no table could check."),
		resubmissions:  newCounters("resubmitted_slices_total", "cause", "Slices that this node submitted again, with the same objects."),
		repeatedWrites: newCounters("rewritten_slices_total", "cause", "Slices that this node had to encode again."),
		moves:          newCounter("moves_total", "Changes of the table nodes of a tenant that this node owns."),
		groups:         newCounters("groups_total", "result", "Attempts of this node to validate and commit the waiting slices."),
		phaseDurations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: prefix + "phase_duration_seconds", Buckets: prometheus.ExponentialBuckets(1.0/64, 4, 7),
			Help: "Time of the steps of a slice, whose write includes its claim, and of those of the owner's commit.",
		}, []string{"phase"}),
	}
}

// measurePhase returns the function that ends the phase.
func (s *Service) measurePhase(name string) (end func()) {
	start := s.environment.MonotonicNow()
	return func() {
		s.metrics.phaseDurations.WithLabelValues(name).Observe(s.environment.MonotonicNow().Sub(start).Seconds())
	}
}
