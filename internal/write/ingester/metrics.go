package ingester

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ringlog/internal/replica"
)

type metrics struct {
	appendedBytes, refusedRecords, repairedRecords prometheus.Counter
	failures, slicedEntries                        *prometheus.CounterVec
}

func newMetrics(i *Ingester) metrics {
	factory := promauto.With(i.config.Registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "ringlog_ingester_" + name, Help: help})
	}
	registerGauge := func(name, help string, getValue func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "ringlog_ingester_" + name, Help: help}, getValue)
	}
	sumReplicas := func(getValue func(replica.Status) int64) func() float64 {
		return func() (sum float64) {
			for _, p := range i.getPartitions() {
				sum += float64(getValue(p.getStatus()))
			}
			return sum
		}
	}
	registerGauge("wal_bytes", "Total length of the WAL segments.", func() float64 { return float64(i.log.GetStats().Bytes) })
	registerGauge("records", "Records that are not flushed yet.", sumReplicas(func(s replica.Status) int64 { return int64(s.RecordCount) }))
	registerGauge("damaged_records", "Records that are not flushed yet and cannot be read.", sumReplicas(func(s replica.Status) int64 { return int64(s.DamagedCount) }))
	registerGauge("backlog_bytes", "Size of the records that are not flushed yet.", sumReplicas(func(s replica.Status) int64 { return s.RecordBytes }))
	registerGauge("notices", "Level-0 objects that are not published yet.", sumReplicas(func(s replica.Status) int64 { return int64(s.NoticeCount) }))
	registerGauge("replicas_catching_up", "Replicas that count toward no quorum yet.", func() (count float64) {
		for _, status := range i.GetStatuses() {
			if !status.Ready {
				count++
			}
		}
		return count
	})
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "ringlog_ingester_wal_commits_total", Help: "Groups of records that were synced together."},
		func() float64 { return float64(i.log.GetStats().CommitCount) })
	return metrics{
		appendedBytes:   newCounter("wal_appended_bytes_total", "Bytes that were made durable in the WAL."),
		refusedRecords:  newCounter("refused_records_total", "Records that were refused for lack of memory or disk space."),
		repairedRecords: newCounter("repaired_records_total", "Records that were copied from a peer."),
		slicedEntries: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "ringlog_ingester_sliced_entries_total", Help: "Entries of this node's committed slices, by their time in its WAL.",
		}, []string{"tenant", "age"}),
		failures: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "ringlog_ingester_failures_total", Help: "Failed disk, peer and bucket operations.",
		}, []string{"operation"}),
	}
}

// countSlicedEntries weighs each record by its entries, which a histogram cannot.
func (m *metrics) countSlicedEntries(records []*replica.Record, now time.Time) {
	for _, record := range records {
		label := "over 30s"
		for _, limit := range [...]time.Duration{30 * time.Second, 15 * time.Second, 5 * time.Second, 3 * time.Second} {
			if record.GetAge(now) <= limit {
				label = limit.String()
			}
		}
		m.slicedEntries.WithLabelValues(record.Tenant, label).Add(float64(record.EntryCount))
	}
}
