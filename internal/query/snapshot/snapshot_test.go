package snapshot

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"testing"
	"time"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/quorum"
)

func TestOnlyReplansWithoutAMovedSourceAreLimited(t *testing.T) {
	const failureCount = maxIdleReplans + 1
	environment := catalog.NewSystemEnvironment()
	environment.Sleep = func(context.Context, time.Duration) error { return nil }
	reader := NewReader(Config{
		Catalog: catalog.New(catalog.Config{Bucket: buckettest.NewMemory(), Environment: &environment}),
		Logger:  slog.New(slog.DiscardHandler), CountReplan: func() {},
	})
	for movesSources, expectedAttempts := range map[bool]int{true: failureCount + 1, false: failureCount} {
		var objectID model.ID
		tracker, err := reader.TrackSources(t.Context(), Request{
			Tenant: "acme", TimeRange: model.TimeRange{Min: 1, Max: 2},
			List: func(context.Context) (quorum.Listing, error) {
				return quorum.Listing{Objects: []quorum.ListedObject{{ID: objectID}}, PublishedThrough: math.MinInt64}, nil
			},
		})
		if err != nil {
			t.Fatal(err)
		}
		attemptCount := 0
		err = tracker.RunWithReplans(t.Context(), func(*Snapshot) error {
			attemptCount++
			if attemptCount > failureCount {
				return nil
			}
			if movesSources {
				objectID.Sequence++
			}
			return &StaleError{Message: "flushed"}
		})
		if attemptCount != expectedAttempts || (err == nil) != movesSources {
			t.Errorf("movesSources = %v: %d attempts ended with error %v; expected %d, and success only if sources move",
				movesSources, attemptCount, err, expectedAttempts)
		}
	}
}

func TestNewRecordsAreKeptOnlyWhereASectionIsGone(t *testing.T) {
	for name, testCase := range map[string]struct {
		goneKey            string
		expectedPartitions []model.PartitionID
	}{
		"none":            {"", nil},
		"level-0 section": {"level0", []model.PartitionID{1}},
		"tenant object":   {"object", []model.PartitionID{1, 2}},
	} {
		previous := &Snapshot{
			Sections: []*Section{{Key: "level0"}, {Key: "object"}}, level0Partitions: map[string]model.PartitionID{"level0": 1},
		}
		next := &Snapshot{
			Sections: []*Section{{Key: "level0"}, {Key: "object"}}, Records: []*quorum.ListedRecord{{Partition: 1}, {Partition: 2}},
		}
		next.Sections = slices.DeleteFunc(next.Sections, func(section *Section) bool { return section.Key == testCase.goneKey })
		next.dropNewRecords(previous)
		var partitions []model.PartitionID
		for _, record := range next.Records {
			partitions = append(partitions, record.Partition)
		}
		if !slices.Equal(partitions, testCase.expectedPartitions) {
			t.Errorf("%s: the records of partitions %v are kept; expected %v", name, partitions, testCase.expectedPartitions)
		}
	}
}

// ledgerCatalog has a ledger, and otherwise an empty bucket.
type ledgerCatalog struct {
	Catalog
	ledger model.IDSet
}

func (c ledgerCatalog) ReadLedger(context.Context, model.PartitionID) (model.IDSet, error) {
	return c.ledger, nil
}

// Another query reads the ledger after the partition tasks have listed an object, and after a pack has replaced that.
func TestListingFromBeforeAPackingIsRepeated(t *testing.T) {
	packIDs := model.NewPackBlock(model.Incarnation{}, 0)
	object, pack := model.ID{Sequence: 1}, model.ID{Sequence: packIDs.From}
	packIDs.From++
	reader := NewReader(Config{
		Catalog: ledgerCatalog{catalog.New(catalog.Config{Bucket: buckettest.NewMemory()}),
			model.NewIDSet(object).Union(model.IDSet{packIDs})},
	})
	listingStart, listedIDs := reader.MarkListingStart(), []model.ID{object, pack}
	if err := reader.readLedgers(t.Context(), &Snapshot{level0Partitions: map[string]model.PartitionID{"object": 0}}); err != nil {
		t.Fatal(err)
	}
	tracker, err := reader.TrackSources(t.Context(), Request{
		Tenant: "acme", TimeRange: model.TimeRange{Min: 1, Max: 2}, FirstListingStart: listingStart,
		List: func(context.Context) (quorum.Listing, error) {
			listed := quorum.ListedObject{ID: listedIDs[0]}
			listedIDs = listedIDs[1:]
			return quorum.Listing{Objects: []quorum.ListedObject{listed}, PublishedThrough: math.MinInt64}, nil
		},
	})
	if err != nil || tracker.GetSnapshot().FindSection(catalog.Level0Key(0, pack)) == nil {
		t.Errorf("the snapshot lacks the pack; error %v", err)
	}
}
