package compactor

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ringlog/internal/storage/merge"
)

type metrics struct {
	level0, published, compacted merge.StageMetrics

	duplicates, expiredObjects, adoptedObjects, deletedObjects, maintenanceErrors prometheus.Counter
	expiredEntries, quarantinedRecords, mergeParts, repeatedMergeParts            prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) metrics {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(registerer).NewCounter(prometheus.CounterOpts{
			Namespace: "ringlog", Subsystem: "compactor", Name: name + "_total", Help: help,
		})
	}
	duplicates := newCounter("duplicates_removed", "Copies of entries removed from storage by a merge.")
	newStage := func(name, description string) merge.StageMetrics {
		return merge.StageMetrics{
			Duplicates: duplicates,
			Objects:    newCounter(name+"_objects", "Objects "+description+"."),
			Entries:    newCounter(name+"_entries", "Entries in objects "+description+"."),
			Bytes:      newCounter(name+"_bytes", "Stored bytes of objects "+description+"."),
		}
	}
	return metrics{
		level0:             newStage("level0", "uploaded by flushes"),
		published:          newStage("published", "committed by publishing"),
		compacted:          newStage("compacted", "committed by compaction"),
		duplicates:         duplicates,
		quarantinedRecords: newCounter("quarantined_records", "Undecodable records that a flush preserved in the bucket."),
		expiredEntries:     newCounter("expired_entries", "Stored entries removed by retention."),
		expiredObjects:     newCounter("expired_objects", "Objects removed from manifests by retention."),
		adoptedObjects:     newCounter("adopted_objects", "Level-0 objects published from their footers, without a notice."),
		deletedObjects:     newCounter("deleted_objects", "Objects deleted from the bucket."),
		mergeParts:         newCounter("merge_parts", "Parts of large merges that this node wrote."),
		repeatedMergeParts: newCounter("repeated_merge_parts", "Parts of large merges that failed on a peer and were repeated."),
		maintenanceErrors:  newCounter("maintenance_errors", "Failed runs of background compaction, collection or deletion."),
	}
}
