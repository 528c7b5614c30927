package catalog

import (
	"context"
	"errors"
	"fmt"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/envelope"
	"ringlog/internal/model"
)

// A replica that was paused, cut off or away still holds records that its peers have published. Publishing them again would
// return their entries after those have expired, and the replica may have no peer left to ask. The bucket therefore has the IDs
// of each partition's recently published records.
//
// The document may omit any ID, which only permits a copy. So it is bounded, needs no version marker, and counts as empty if it
// is missing or corrupt.

const publishedRecordsPrefix = "published-records/"

// maxPublishedRecordRanges bounds publishedRecords.Newer, apart from its last addition.
const maxPublishedRecordRanges = 4096

type publishedRecords struct {
	_            struct{} `cbor:",toarray"`
	Newer, Older model.IDSet
}

var publishedRecordsCodec = document.NewCBORCodec[publishedRecords](documentFormat)

func decodePublishedRecords(data []byte) (publishedRecords, uint64, error) {
	value, version, err := publishedRecordsCodec.Decode(data)
	if errors.Is(err, envelope.ErrCorrupt) {
		return publishedRecords{}, 0, nil
	}
	return value, version, err
}

func (s *Store) getPublishedRecordsDocument(partition model.PartitionID) document.Document[publishedRecords] {
	return document.Document[publishedRecords]{
		Bucket: s.bucket, Key: fmt.Sprint(publishedRecordsPrefix, partition),
		Codec:       document.Codec[publishedRecords]{Encode: publishedRecordsCodec.Encode, Decode: decodePublishedRecords},
		Environment: document.Environment{Sleep: s.environment.Sleep, Random: s.environment.Random},
	}
}

// SelectPublishedRecords returns those of the records ids that MarkRecordsPublished has recently been called with.
func (s *Store) SelectPublishedRecords(ctx context.Context, partition model.PartitionID, ids model.IDSet) (model.IDSet, error) {
	if len(ids) == 0 {
		return nil, nil
	}
	stored := s.getPublishedRecordsDocument(partition)
	current, err := stored.Read(bucket.WithUnverifiedAbsence(ctx, stored.Key), document.Snapshot[publishedRecords]{})
	return ids.Intersect(current.Value.Newer.Union(current.Value.Older)), err
}

// SelectCommittedRecords returns those of the records ids that the tenant's root lists, because a round has read them.
func (s *Store) SelectCommittedRecords(ctx context.Context, tenant string, partition model.PartitionID, ids model.IDSet) (model.IDSet, error) {
	manifest, err := s.ReadUnverifiedManifest(bucket.WithUnverifiedAbsence(ctx, ManifestKey(tenant)), tenant)
	if err != nil || len(ids.Intersect(manifest.GetSourceIDs(partition))) == 0 {
		return nil, err
	}
	// The caller releases the records, so the version must be marked.
	transaction, err := s.Begin(ctx, tenant)
	if err != nil {
		return nil, err
	}
	return ids.Intersect(transaction.GetSourceIDs(partition)), nil
}

// MarkRecordsPublished adds ids to the partition's published records. The caller must first commit all their entries.
func (s *Store) MarkRecordsPublished(ctx context.Context, partition model.PartitionID, ids model.IDSet) error {
	if len(ids) == 0 {
		return nil
	}
	stored := s.getPublishedRecordsDocument(partition)
	base, err := stored.Read(bucket.WithUnverifiedAbsence(ctx, stored.Key), document.Snapshot[publishedRecords]{})
	if err != nil {
		return err
	}
	_, err = stored.Update(ctx, base, func(current document.Snapshot[publishedRecords], _ bool) (*publishedRecords, error) {
		switch newer := current.Value.Newer; {
		case len(ids.Subtract(newer)) == 0:
			return nil, nil
		case len(newer) > maxPublishedRecordRanges:
			return &publishedRecords{Newer: ids, Older: newer}, nil
		default:
			return &publishedRecords{Newer: newer.Union(ids), Older: current.Value.Older}, nil
		}
	})
	return err
}

// PublishedSourcesError refuses a commit of sources that another writer has published since the caller last checked them.
// Their entries may have expired meanwhile.
type PublishedSourcesError struct{ Source }

func (e *PublishedSourcesError) Error() string {
	return fmt.Sprintf("%d sources of partition %d are already published", e.IDs.Len(), e.Partition)
}

func (e *PublishedSourcesError) Unwrap() error { return ErrSuperseded }

// checkSourcesUnpublished returns a *PublishedSourcesError if m lists sources of change, or has forgotten them.
//
// A root forgets a source only in a commit that began after the ledger had it. The sources which that commit adds were not in the
// ledger then, so they are not in change.Published. If m has no such source, the ledger need not be read.
func (m *Manifest) checkSourcesUnpublished(ctx context.Context, change Change) error {
	return m.store.environment.RunUntilError(ctx, len(change.Sources), maxParallelPageReads, func(ctx context.Context, index int) error {
		source := change.Sources[index]
		listed := m.GetSourceIDs(source.Partition)
		if repeated := source.IDs.Intersect(listed); change.HasOnlyNewSources && len(repeated) > 0 {
			return &PublishedSourcesError{Source{Partition: source.Partition, IDs: repeated}}
		}
		if known, isKnown := change.Published[source.Partition]; !isKnown || len(listed.Subtract(known)) == 0 {
			return nil
		}
		ledger, err := m.store.getLedgerDocument(source.Partition).Read(ctx, ledgerSnapshot{})
		if source.IDs = source.IDs.Subtract(listed).Intersect(ledger.Value); len(source.IDs) > 0 {
			return &PublishedSourcesError{source}
		}
		if IsDamage(err) {
			return nil // It is not damage of the manifest, and the write of the ledger reports it.
		}
		return err
	})
}
