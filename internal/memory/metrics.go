package memory

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// RegisterMetrics exports the size of the cache, and the state of each class.
func (m *Manager) RegisterMetrics(registerer prometheus.Registerer) {
	registerGauge := func(name, help string, labels prometheus.Labels, getValue func() int64) {
		options := prometheus.GaugeOpts{Name: "ringlog_memory_" + name, Help: help, ConstLabels: labels}
		promauto.With(registerer).NewGaugeFunc(options, func() float64 { return float64(getValue()) })
	}
	registerGauge("cache_bytes", "Size of the node's memory cache.", nil, m.GetCacheBytes)
	registerGauge("overflow_bytes", "Memory that tasks hold in the overflow pool, beyond their reservations.", nil, m.GetOverflowBytes)
	for class := range classCount {
		labels := prometheus.Labels{"class": class.String()}
		registerGauge("reserved_bytes", "Memory that tasks have reserved.", labels, func() int64 {
			reservedBytes, _ := m.GetUsage(class)
			return reservedBytes
		})
		registerGauge("waiting_tasks", "Tasks that wait for memory.", labels, func() int64 {
			_, waiterCount := m.GetUsage(class)
			return int64(waiterCount)
		})
	}
}
