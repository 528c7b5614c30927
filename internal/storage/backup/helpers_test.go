package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"strings"
	"sync/atomic"
	"testing"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/storage/compactor"
	"ringlog/internal/storage/flush"
	"ringlog/internal/storage/verify"
)

var errInjected = errors.New("injected fault")

var requireErrorIs = require.ErrorIs

var requireErrorContains = require.ErrorContains

func newReporter(t *testing.T) *Reporter { return &Reporter{Printf: t.Logf} }

// testSource writes entries to a bucket as a cluster does.
type testSource struct {
	*compactor.Compactor
	t          *testing.T
	store      *catalog.Store
	entryCount int64
}

// newTestSource returns a source whose manifests have pages from the third object on.
func newTestSource(t *testing.T, objects bucket.Bucket) *testSource {
	store := catalog.NewStore(catalog.Config{Bucket: objects, PageLimits: catalog.PageLimits{RootObjects: 2, LeafObjects: 2, Children: 2}})
	return &testSource{Compactor: compactor.New(compactor.Config{Store: store, Logger: slog.New(slog.DiscardHandler)}), t: t, store: store}
}

// flushEntry writes a level-0 object with one new entry of tenant.
func (s *testSource) flushEntry(tenant string) model.Level0Object {
	s.entryCount++
	record := block.AppendRecord(nil, []model.Run{{
		Key:     model.AppendStreamKey(nil, model.Labels{{Name: "app", Value: "a"}}),
		Entries: []model.Entry{{Timestamp: s.entryCount, Line: fmt.Append(nil, "line ", s.entryCount)}},
	}})
	object, err := s.Flush(s.t.Context(), 1, model.ID{Sequence: uint64(s.entryCount)}, []flush.TenantRecords{{
		Tenant: tenant, Read: func() ([][]byte, error) { return [][]byte{record}, nil },
	}})
	requireErrorIs(s.t, err, nil)
	return object
}

func (s *testSource) publishEntries(tenants ...string) {
	for _, tenant := range tenants {
		requireErrorIs(s.t, s.Publish(s.t.Context(), []model.Level0Object{s.flushEntry(tenant)}), nil)
	}
}

// fixture is a source and a destination in memory.
type fixture struct {
	*testSource
	source, destination *buckettest.Memory
	// entryCounts holds the number of entries that were published before each finished backup.
	entryCounts map[uint64]int64
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{source: buckettest.NewMemory(), destination: buckettest.NewMemory(), entryCounts: map[uint64]int64{}}
	f.testSource = newTestSource(t, f.source)
	f.publishEntries("acme", "acme", "acme", "other", strings.Repeat("L", 150))
	return f
}

func (f *fixture) writeBackup(reporter *Reporter) (Inventory, error) {
	inventory, err := writeBackup(f.t.Context(), f.source, f.destination, Inventory{Format: inventoryFormat}, reporter)
	if err == nil {
		f.entryCounts[inventory.Number] = f.entryCount
	}
	return inventory, err
}

// requireBackup returns the inventory of a new backup, and the number of objects that it has uploaded.
func (f *fixture) requireBackup() (_ Inventory, uploadCount int64) {
	f.t.Helper()
	reporter := newReporter(f.t)
	inventory, err := f.writeBackup(reporter)
	requireErrorIs(f.t, err, nil)
	return inventory, reporter.ObjectCount.Load()
}

// replaceObjects adds an entry, and deletes the objects that a compaction replaces at once.
func (s *testSource) replaceObjects() {
	s.publishEntries("acme")
	requireErrorIs(s.t, s.CompactAll(s.t.Context(), 0), nil)
}

func (f *fixture) pruneBackups(keepCount int) error {
	plan, err := PlanPrune(f.t.Context(), f.destination, keepCount)
	if err != nil {
		return err
	}
	return plan.DeleteObjects(f.t.Context())
}

// requireRestorableBackups restores every backup that has an inventory, and returns their number.
func (f *fixture) requireRestorableBackups() int {
	f.t.Helper()
	ctx := f.t.Context()
	numbers, err := listInventories(ctx, f.destination)
	requireErrorIs(f.t, err, nil)
	for _, number := range numbers {
		inventory, err := readInventory(ctx, f.destination, number)
		requireErrorIs(f.t, err, nil)
		target := buckettest.NewMemory()
		copied, err := copyEntries(ctx, f.destination, target, inventory.Objects, false, newReporter(f.t))
		requireErrorIs(f.t, errors.Join(err, finishTarget(ctx, target, "restored", 1, copied, newReporter(f.t))), nil)
		requireEntryCount(f.t, target, f.entryCounts[number])
	}
	return len(numbers)
}

// requireEntryCount checks that store is intact, and has expected distinct entries and no garbage.
func requireEntryCount(t *testing.T, store bucket.Bucket, expected int64) {
	t.Helper()
	report, err := verify.Run(t.Context(), catalog.NewStore(catalog.Config{Bucket: store}), verify.Options{})
	if err != nil || report.ProblemCount+report.UnreferencedCount > 0 || report.DistinctEntries != expected {
		t.Fatalf("expected %d entries and no problem or garbage, actual report %+v with error %v", expected, report, err)
	}
}

func readObjects(t *testing.T, store bucket.Bucket) map[string]string {
	objects := map[string]string{}
	requireErrorIs(t, store.List(t.Context(), "", func(info bucket.ObjectInfo) error {
		data, _, err := store.Get(t.Context(), info.Key, "")
		objects[info.Key] = string(data)
		return err
	}), nil)
	return objects
}

func requireObjects(t *testing.T, store bucket.Bucket, expected map[string]string) {
	t.Helper()
	if actual := readObjects(t, store); !maps.Equal(actual, expected) {
		t.Fatalf("the bucket has changed: it had %d objects, and has %d", len(expected), len(actual))
	}
}

// flipBit changes one bit of an object. A second call restores it.
func flipBit(t *testing.T, store bucket.Bucket, key string, offset int64) {
	data, _, err := store.Get(t.Context(), key, "")
	requireErrorIs(t, err, nil)
	data[offset] ^= 1
	requireErrorIs(t, store.Put(t.Context(), key, data), nil)
}

func isWrite(operation bucket.Operation) bool {
	return operation == bucket.OperationPut || operation == bucket.OperationPutIf || operation == bucket.OperationDelete
}

// failWritesAfter makes store behave like that of a process that is killed after writeCount writes.
func failWritesAfter(store *buckettest.Memory, writeCount int64) {
	var count atomic.Int64
	store.SetHook(func(_ context.Context, operation bucket.Operation, _ string, apply func() error) error {
		if isWrite(operation) && count.Add(1) > writeCount {
			return errInjected
		}
		return apply()
	})
}

// runBeforeRequest calls action once, before the first request of operation whose key contains keyPart.
func runBeforeRequest(store *buckettest.Memory, operation bucket.Operation, keyPart string, action func()) {
	var hasRun atomic.Bool
	store.SetHook(func(_ context.Context, actual bucket.Operation, key string, apply func() error) error {
		if actual == operation && strings.Contains(key, keyPart) && !hasRun.Swap(true) {
			action()
		}
		return apply()
	})
}
