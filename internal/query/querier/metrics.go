package querier

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	queries                                     *prometheus.CounterVec
	queryDuration                               *prometheus.HistogramVec
	tasks, redundantAttempts, replans, restarts prometheus.Counter
	processedBytes, bucketRequests, bucketBytes prometheus.Counter
}

func newMetrics(q *Querier) metrics {
	const prefix = "ringlog_querier_"
	factory := promauto.With(q.config.Registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	registerGauge := func(name, help string, getValue func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help},
			func() float64 { return float64(getValue()) })
	}
	registerGauge("saturated_bucket_endpoints", "Endpoints of the bucket on which most reads were slow in the last 10 s.", q.reader.CountSaturatedShards)
	return metrics{
		queries: factory.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "queries_total", Help: "Queries that this node coordinated, by kind and HTTP status.",
		}, []string{"kind", "status"}),
		queryDuration: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: prefix + "query_duration_seconds", Help: "Duration of queries, queueing included.",
			Buckets: prometheus.ExponentialBuckets(0.005, 2, 14),
		}, []string{"kind"}),
		tasks:             newCounter("tasks_total", "Tasks that this node ran."),
		redundantAttempts: newCounter("redundant_attempts_total", "Hedged and retried task attempts."),
		replans:           newCounter("replans_total", "Snapshots taken because a source had disappeared."),
		restarts:          newCounter("restarts_total", "Queries that restarted after waiting for result memory."),
		processedBytes:    newCounter("processed_bytes_total", "Uncompressed bytes that this node scanned."),
		bucketRequests:    newCounter("bucket_requests_total", "Range reads that no cache answered."),
		bucketBytes:       newCounter("bucket_bytes_total", "Bytes of the range reads that no cache answered."),
	}
}
