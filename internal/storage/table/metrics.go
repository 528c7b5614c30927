package table

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type serviceMetrics struct {
	tableBytes                                prometheus.Gauge
	evictions, loadedRows, decodedRows        prometheus.Counter
	uncheckedRows, rejections, repeatedWrites prometheus.Counter
	commitDelays                              prometheus.Histogram
}

func newServiceMetrics(registerer prometheus.Registerer) serviceMetrics {
	const prefix = "ringlog_table_"
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	return serviceMetrics{
		tableBytes:     factory.NewGauge(prometheus.GaugeOpts{Name: prefix + "bytes", Help: "Memory of this node's tables."}),
		evictions:      newCounter("evictions_total", "Steps by which a shortage of memory shortened a table's horizon."),
		loadedRows:     newCounter("loaded_rows_total", "Rows that this node's tables requested from workers."),
		decodedRows:    newCounter("decoded_rows_total", "Rows that this node computed from stored objects."),
		uncheckedRows:  newCounter("unchecked_rows_total", "Entries of this node's slices that no table could check."),
		rejections:     newCounter("rejected_slices_total", "Slices of this node that had to be claimed again."),
		repeatedWrites: newCounter("rewritten_slices_total", "Slices that this node had to encode again."),
		commitDelays: factory.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "commit_delay_seconds", Help: "Time from the upload of a slice to its commit.",
			Buckets: prometheus.ExponentialBuckets(0.125, 2, 9),
		}),
	}
}
