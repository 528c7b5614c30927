package catalog

import (
	"context"
	"errors"
	"strings"

	"ringlog/internal/bucket"
	"ringlog/internal/model"
)

// Only the notices of replicas show that an unpublished level-0 object must exist. A publisher that misses one therefore names
// it in the version marker of its ledger, where a verification without those replicas finds it.

// RecordMissingLevel0 names level-0 objects that have existed, and are not stored or have no other evidence, until the ledger lists them.
func (s *Store) RecordMissingLevel0(ctx context.Context, partition model.PartitionID, ids model.IDSet) error {
	return s.getLedgerDocument(partition).ChangePayload(ctx, func(marker *markerPayload) bool {
		added := ids.Subtract(marker.Published).Subtract(marker.Missing)
		marker.Missing = marker.Missing.Union(added)
		marker.SectionUpdateCount++
		return len(added) > 0
	})
}

// ReadMissingLevel0 returns what RecordMissingLevel0 has named for partition, and the packs that its ledger requires. Any of
// them may be stored, or published since.
func (s *Store) ReadMissingLevel0(ctx context.Context, partition model.PartitionID) (model.IDSet, error) {
	marker, err := s.getLedgerDocument(partition).ReadMarker(ctx)
	return marker.Value.Payload.Missing.Union(model.ListRequiredPacks(marker.Value.Payload.Published)), err
}

// ListMissingLevel0 is ReadMissingLevel0 for every partition. With an error, it returns the results of the readable markers.
func (s *Store) ListMissingLevel0(ctx context.Context) (Level0Set, error) {
	var partitions []model.PartitionID
	err := s.bucket.List(bucket.WithRepeatedReads(ctx), markerPrefix+ledgerPrefix, func(info bucket.ObjectInfo) error {
		if partition, isLedger := ParseLedgerKey(strings.TrimPrefix(info.Key, markerPrefix)); isLedger {
			partitions = append(partitions, partition)
		}
		return nil
	})
	sources := make([]Source, len(partitions))
	err = errors.Join(err, s.environment.RunTasks(len(partitions), maxParallelPageReads, func(index int) (err error) {
		sources[index].Partition = partitions[index]
		sources[index].IDs, err = s.ReadMissingLevel0(ctx, partitions[index])
		return err
	}))
	return newLevel0Set(sources), err
}

// SelectUnpublished returns the objects that neither their ledger nor its marker lists. Either may be damaged.
func (s *Store) SelectUnpublished(ctx context.Context, objects Level0Set) (Level0Set, error) {
	unpublished := Level0Set{}
	for _, source := range objects.ListSources() {
		if len(source.IDs) == 0 {
			continue
		}
		state, err := s.getLedgerDocument(source.Partition).ReadStoredState(ctx)
		if err != nil {
			return nil, err
		}
		if ids := source.IDs.Subtract(state.Document.Value).Subtract(state.Marker.Value.Payload.Published); len(ids) > 0 {
			unpublished[source.Partition] = ids
		}
	}
	return unpublished, nil
}
