package compactor

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// stageMetrics counts the output of flushing, publishing or compaction.
type stageMetrics struct {
	objects, entries, bytes prometheus.Counter
}

func (m stageMetrics) addObject(entryCount, size int64) {
	m.objects.Inc()
	m.entries.Add(float64(entryCount))
	m.bytes.Add(float64(size))
}

type metrics struct {
	level0, published, compacted stageMetrics

	duplicates, expiredObjects, adoptedObjects, deletedObjects, maintenanceErrors prometheus.Counter
	mergeParts, repeatedMergeParts                                                prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) metrics {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(registerer).NewCounter(prometheus.CounterOpts{
			Namespace: "ringlog", Subsystem: "compactor", Name: name + "_total", Help: help,
		})
	}
	newStage := func(name, description string) stageMetrics {
		return stageMetrics{
			objects: newCounter(name+"_objects", "Objects "+description+"."),
			entries: newCounter(name+"_entries", "Entries in objects "+description+"."),
			bytes:   newCounter(name+"_bytes", "Stored bytes of objects "+description+"."),
		}
	}
	return metrics{
		level0:             newStage("level0", "uploaded by flushes"),
		published:          newStage("published", "committed by publishing"),
		compacted:          newStage("compacted", "committed by compaction"),
		duplicates:         newCounter("duplicates_removed", "Copies of entries removed from storage by a merge."),
		expiredObjects:     newCounter("expired_objects", "Objects removed from manifests by retention."),
		adoptedObjects:     newCounter("adopted_objects", "Level-0 objects published from their footers, without a notice."),
		deletedObjects:     newCounter("deleted_objects", "Objects deleted from the bucket."),
		mergeParts:         newCounter("merge_parts", "Parts of large merges that this node wrote."),
		repeatedMergeParts: newCounter("repeated_merge_parts", "Parts of large merges that failed on a peer and were repeated."),
		maintenanceErrors:  newCounter("maintenance_errors", "Failed runs of background compaction, collection or deletion."),
	}
}
