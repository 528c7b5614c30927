package compactor

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/require"
	"ringlog/internal/status"
	"ringlog/internal/storage/repair"
	"ringlog/internal/storage/table"
	"ringlog/internal/transport"
)

// sliceNode is a flusher that is also the owner and the only table node. It implements table.Cluster.
type sliceNode struct {
	*fixture
	node     *Compactor
	tables   *table.Service
	payloads partialReplicas
}

func runWithSliceNode(t *testing.T, test func(*testing.T, *sliceNode)) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(time.Hour)
		n := &sliceNode{fixture: f}
		n.node = f.newCompactorWithConfig(Config{Replicas: &n.payloads, GetTables: func() *table.Service { return n.tables }})
		n.tables = table.New(table.Config{
			NodeID: "0", Store: n.node.store, Cluster: n, CommitChange: n.node.CommitSlices, MaxBytes: 1 << 30, Logger: slog.New(slog.DiscardHandler),
		})
		test(t, n)
	})
}

func (*sliceNode) GetOwner(string) model.NodeID  { return "0" }
func (*sliceNode) IsReachable(model.NodeID) bool { return true }

func (*sliceNode) ChooseTableNodes(string, []model.NodeID) (nodes, next []model.NodeID) {
	return []model.NodeID{"0"}, nil
}

func (*sliceNode) ListWorkers(_ string, placementKeys []uint64) []model.NodeID {
	return slices.Repeat([]model.NodeID{"0"}, len(placementKeys))
}

func (n *sliceNode) Call(ctx context.Context, _ model.NodeID, method transport.Method, request []byte) ([]byte, error) {
	return n.tables.ListHandlers()[method](ctx, request)
}

// publishSlice publishes records under new IDs.
func (n *sliceNode) publishSlice(records ...record) error {
	var held []*replica.Record
	for _, stored := range records {
		held = append(held, &replica.Record{Header: replica.Header{
			ID: model.ID{Sequence: uint64(len(n.payloads))}, Tenant: stored.tenant, RawBytes: 1 << 20, EntryCount: 1 << 10, TimeRange: model.AllTime,
		}})
		n.payloads = append(n.payloads, stored.data)
	}
	return n.node.PublishSlice(n.t.Context(), 1, held, func() {})
}

// requireKinds checks the numbers of checked, spare and other entries.
func (n *sliceNode) requireKinds(expected ...int64) {
	n.t.Helper()
	actual := make([]int64, 3)
	for _, object := range n.listObjects(largeTenant) {
		actual[slices.Index([]bool{object.IsChecked, object.IsSpare, true}, true)] += object.Section.EntryCount
	}
	require.Equal(n.t, expected, actual)
	require.Equal(n.t, []string(nil), n.verifyBucket().Problems)
}

func TestSliceStoresRebatchedResendsAsSpareWithoutReadingAnObject(t *testing.T) {
	runWithSliceNode(t, func(t *testing.T, n *sliceNode) {
		// Each record fills several objects.
		first, second := n.newRecord(push{largeTenant, 3, 2000, time.Minute}), n.newRecord(push{largeTenant, 3000, 2, time.Minute})
		counter := n.countRequests(0)
		requireNoError(t, n.publishSlice(first, first))
		requireNoError(t, n.publishSlice(newAttempt(first, time.Now()), second))
		requireNoError(t, n.publishSlice(second))
		require.Equal(t, 0, counter.counts[bucket.OperationReadRange])
		n.requireKinds(12000, 12000, 0)
		n.requireChecked()
		requireNoError(t, n.flusher.CompactAll(t.Context(), 0))
		n.requireFinalForm()
	})
}

func TestSliceWithEarlierCopiesStaysVisibleToSearchesAfterAMerge(t *testing.T) {
	runWithSliceNode(t, func(t *testing.T, n *sliceNode) {
		original := n.newRecord(push{largeTenant, 2, 2, time.Second})
		requireNoError(t, n.publishSlice(newAttempt(original, time.Now())))
		requireNoError(t, n.publishSlice(newAttempt(original, time.Now().Add(time.Second))))
		require.Equal(t, true, n.listSpareObjects(largeTenant)[0].HasOnlyLaterCopies)
		requireNoError(t, n.publishSlice(original))
		time.Sleep(4 * time.Hour)
		requireNoError(t, n.flusher.Maintain(t.Context()))
		if spare := n.listSpareObjects(largeTenant); len(spare) != 1 || spare[0].HasOnlyLaterCopies {
			t.Errorf("the spare objects are %+v, expected one that searches read", spare)
		}
	})
}

func TestSliceInTheRangeOfALostObjectReadsNoOtherObject(t *testing.T) {
	runWithSliceNode(t, func(t *testing.T, n *sliceNode) {
		lost, kept := n.newRecord(push{largeTenant, 3, 100, time.Minute}), n.newRecord(push{largeTenant, 4, 100, time.Minute})
		requireNoError(t, n.publishSlice(lost))
		lostKey := n.listObjects(largeTenant)[0].Key()
		requireNoError(t, n.publishSlice(kept))
		requireNoError(t, n.bucket.Delete(t.Context(), lostKey))
		requireNoError(t, require.Value(repair.FindDamagedObject(t.Context(), n.node.store, lostKey, nil)).Abandon(t.Context()))
		readIngestedBytes := func() int64 {
			return require.Value(n.node.store.ReadManifest(t.Context(), largeTenant)).GetIngestionCounter().RawBytes
		}
		expected, keptKey := readIngestedBytes()+250, n.listObjects(largeTenant)[0].Key()
		// The table learns of the abandonment from the validation of this line, which has 250 bytes.
		requireNoError(t, n.publishSlice(n.newRecord(push{largeTenant, 1, 1, time.Second})))
		n.bucket.SetHook(func(_ context.Context, _ bucket.Operation, key string, apply func() error) error {
			if key == keptKey {
				t.Errorf("the commit reads object %s", key)
			}
			return apply()
		})
		requireNoError(t, n.publishSlice(lost, kept))
		require.Equal(t, expected, readIngestedBytes())
	})
}

func TestSliceWithCopiesOfARoundStaysVisibleToSearches(t *testing.T) {
	runWithSliceNode(t, func(t *testing.T, n *sliceNode) {
		original := n.newRecord(push{largeTenant, 2, 2, time.Second})
		n.publishInRounds(newAttempt(original, time.Now()))
		requireNoError(t, n.publishSlice(original))
		require.Equal(t, false, n.listSpareObjects(largeTenant)[0].HasOnlyLaterCopies)
	})
}

func TestSliceLeavesEntriesBeforeTheHorizonToCompaction(t *testing.T) {
	runWithSliceNode(t, func(t *testing.T, n *sliceNode) {
		scattered := n.newRecord(push{largeTenant, 2, 100, 300 * 24 * time.Hour})
		requireNoError(t, n.publishSlice(n.newRecord(push{largeTenant, 1, 1, time.Second})))
		for range 2 {
			requireNoError(t, n.publishSlice(scattered))
		}
		n.requireKinds(1, 0, 400)
		n.requireEntries(2)
		requireNoError(t, n.flusher.CompactAll(t.Context(), 0))
		n.requireFinalForm()
	})
}

func TestSliceKeepsExtremeTimestampsAndACopyWithAnotherLevel(t *testing.T) {
	runWithSliceNode(t, func(t *testing.T, n *sliceNode) {
		newRecord := func(level model.Level, timestamps ...int64) record {
			run := model.Run{Key: model.AppendStreamKey(nil, model.Labels{{Name: "pod", Value: "api"}})}
			for _, timestamp := range timestamps {
				run.Entries = append(run.Entries, model.Entry{Timestamp: timestamp, Level: level})
			}
			return record{largeTenant, block.AppendRecord(nil, []model.Run{run})}
		}
		now := time.Now().UnixNano()
		requireNoError(t, n.publishSlice(newRecord(model.LevelInfo, now)))
		requireNoError(t, n.publishSlice(newRecord(model.LevelFatal, math.MinInt64, now, math.MaxInt64)))
		n.requireKinds(2, 0, 2)
	})
}

func TestSliceNeedsLevel0OnlyAfterAPermanentFailure(t *testing.T) {
	for name, test := range map[string]struct {
		causeFailure func(*sliceNode, *record)
		isPermanent  bool
	}{
		"released record": {causeFailure: func(_ *sliceNode, sliced *record) { sliced.data = nil }},
		"outage": {causeFailure: func(n *sliceNode, _ *record) {
			n.bucket.SetHook(func(context.Context, bucket.Operation, string, func() error) error {
				return status.Errorf(status.Unavailable, "injected outage")
			})
		}},
		"undecodable record": {isPermanent: true, causeFailure: func(_ *sliceNode, sliced *record) { sliced.data = sliced.data[:20] }},
		"damaged manifest": {isPermanent: true, causeFailure: func(n *sliceNode, _ *record) {
			n.corruptObject(catalog.ManifestKey(largeTenant), 10)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSliceNode(t, func(t *testing.T, n *sliceNode) {
				shape := push{largeTenant, 1, 1, time.Second}
				requireNoError(t, n.publishSlice(n.newRecord(shape)))
				sliced := n.newRecord(shape)
				test.causeFailure(n, &sliced)
				if err := n.publishSlice(n.newRecord(shape), sliced); err == nil || errors.Is(err, replica.ErrNeedsLevel0) != test.isPermanent {
					t.Errorf("the slice has ended with %v, expected an error with isPermanent=%t", err, test.isPermanent)
				}
			})
		})
	}
}
