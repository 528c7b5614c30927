package compactor

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/storage/flush"
	"ringlog/internal/storage/merge"
	"ringlog/internal/storage/table"
	"ringlog/internal/storage/table/tabletest"
	"ringlog/internal/storage/verify"
	"ringlog/internal/version"
)

var errInjected = errors.New("injected fault")

var requireNoError = require.NoError

func requireErrorNaming(t testing.TB, err error, key string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), key) {
		t.Fatalf("error is %v, expected one that names %s", err, key)
	}
}

// fixture is a bucket, and a record of every entry that was flushed to it. Tests run in a synctest bubble, whose clock
// starts at midnight UTC.
type fixture struct {
	t        *testing.T
	bucket   *buckettest.Memory
	random   *rand.Rand
	flusher  *Compactor
	writer   model.Incarnation
	sequence uint64
	// entries holds, for each tenant, the timestamp of each entry by its description.
	entries   map[string]map[string]int64
	retention time.Duration
	// isUpgradePending deactivates the features of the newest cluster version.
	isUpgradePending bool
	// payloads holds the records of slices by their sequences. horizon is that of the tables of later compactors.
	payloads [][]byte
	horizon  time.Duration
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, bucket: buckettest.NewMemory(), random: rand.New(rand.NewPCG(1, 2)), entries: map[string]map[string]int64{}, horizon: 100 * day}
	f.flusher = f.newCompactor()
	return f
}

// newCompactor returns the compactor of another node. Its objects and pages are small, so that there are many.
func (f *fixture) newCompactor() *Compactor { return f.newCompactorWithConfig(Config{}) }

// newCompactorWithConfig sets the fields of config that are nil.
func (f *fixture) newCompactorWithConfig(config Config) *Compactor {
	if config.Store == nil {
		config.Store = catalog.NewStore(catalog.Config{
			Bucket: f.bucket, PageLimits: catalog.PageLimits{RootObjects: 16, LeafObjects: 8, Children: 4},
			IsFeatureActive: func(version.Feature) bool { return !f.isUpgradePending },
		})
	}
	if config.ReadRetention == nil {
		config.RecordCutoff = func(_ context.Context, _ string, retention time.Duration, _ time.Time) error {
			if f.retention == 0 || f.retention > retention {
				return fmt.Errorf("the retention was %s and is now %s", retention, f.retention)
			}
			return nil
		}
		config.ReadRetention = func(context.Context, string) (time.Duration, error) { return f.retention, nil }
	}
	if config.ReadConfirmedTime == nil {
		config.ReadConfirmedTime = func(context.Context) (time.Time, error) { return time.Now(), nil }
	}
	config.IsOwner = func(string) bool { return true }
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	var tables *table.Service
	config.ReadRecords, config.GetTables = f.readRecords, func() *table.Service { return tables }
	compactor := New(config)
	tables = tabletest.NewService(config.Store, f.horizon, compactor.CommitSlices)
	compactor.budget.ObjectBytes = 32 << 10
	return compactor
}

// useSmallBlocks gives the fast encoding blocks of a few entries until the test ends.
func useSmallBlocks(t *testing.T) {
	original := block.FastOptions
	block.FastOptions.BlockBytes, block.FastOptions.MinCopyBytes = 4<<10, 2<<10
	t.Cleanup(func() { block.FastOptions = original })
}

func describeEntry(key model.StreamKey, entry model.Entry) string {
	return fmt.Sprintf("%q %d %s", key, entry.Timestamp, entry.Line)
}

// push is the shape of a record: streamCount streams with entryCount entries each, in the span before the present.
type push struct {
	tenant                  string
	streamCount, entryCount int
	span                    time.Duration
}

type record struct {
	tenant string
	data   []byte
}

func (f *fixture) newRecord(shape push) record {
	if f.entries[shape.tenant] == nil {
		f.entries[shape.tenant] = map[string]int64{}
	}
	runs := make([]model.Run, shape.streamCount)
	for stream := range runs {
		run := &runs[stream]
		run.Key = model.AppendStreamKey(nil, model.Labels{{Name: "pod", Value: fmt.Sprintf("%05d", stream)}})
		for range shape.entryCount {
			entry := model.Entry{
				Timestamp: time.Now().UnixNano() - 1 - f.random.Int64N(int64(shape.span)),
				Line:      fmt.Appendf(nil, "request %016x%016x completed%200s", f.random.Uint64(), f.random.Uint64(), ""),
			}
			run.Entries = append(run.Entries, entry)
			f.entries[shape.tenant][describeEntry(run.Key, entry)] = entry.Timestamp
		}
		slices.SortFunc(run.Entries, func(a, b model.Entry) int { return model.CompareEntries(&a, &b) })
	}
	return record{shape.tenant, block.AppendRecord(nil, runs)}
}

func groupRecords(records []record) (tenants []flush.TenantRecords) {
	dataByTenant := map[string][][]byte{}
	for _, record := range records {
		dataByTenant[record.tenant] = append(dataByTenant[record.tenant], record.data)
	}
	for _, tenant := range slices.Sorted(maps.Keys(dataByTenant)) {
		tenants = append(tenants, flush.TenantRecords{Tenant: tenant, Read: func() ([][]byte, error) { return dataByTenant[tenant], nil }})
	}
	return tenants
}

func (f *fixture) flushRecords(partition model.PartitionID, records ...record) model.Level0Object {
	f.t.Helper()
	f.sequence++
	object, err := f.flusher.Flush(f.t.Context(), partition, model.ID{Writer: f.writer, Sequence: f.sequence}, groupRecords(records))
	requireNoError(f.t, err)
	return object
}

// flushTenants flushes objectCount objects to partition 1, each with a small record of every tenant.
func (f *fixture) flushTenants(objectCount, tenantCount int) (objects []model.Level0Object) {
	for range objectCount {
		var records []record
		for tenant := range tenantCount {
			records = append(records, f.newRecord(push{fmt.Sprintf("tenant-%d", tenant), 3, 2, time.Minute}))
		}
		objects = append(objects, f.flushRecords(1, records...))
	}
	return objects
}

// publishRecords publishes a slice from model.LargeTenantSequence on, and otherwise a level-0 object.
func (f *fixture) publishRecords(records ...record) {
	f.t.Helper()
	if f.sequence >= model.LargeTenantSequence {
		requireNoError(f.t, f.publishSlice(records...))
		return
	}
	requireNoError(f.t, f.flusher.Publish(f.t.Context(), []model.Level0Object{f.flushRecords(1, records...)}))
}

func (f *fixture) listObjects(tenant string) []catalog.Object {
	f.t.Helper()
	manifest, err := f.flusher.store.ReadManifest(f.t.Context(), tenant)
	requireNoError(f.t, err)
	objects, err := manifest.ListObjects(f.t.Context(), model.AllTime)
	requireNoError(f.t, err)
	return objects
}

// readEntries returns the number of stored copies of each entry in the objects of the tenant's manifest that are not spare.
func (f *fixture) readEntries(tenant string) map[string]int {
	f.t.Helper()
	copyCounts := map[string]int{}
	for _, object := range catalog.OmitSpareObjects(f.listObjects(tenant)) {
		read := merge.NewBucketReader(f.t.Context(), f.bucket, object.Key())
		index, err := block.ReadIndex(object.Section, read)
		requireNoError(f.t, err)
		entries := block.Merge([]block.Source{block.NewSectionSource(index.GetBlocks(), read, 1<<20)},
			block.ScanOptions{TimeRange: merge.GetDayRange(merge.GetDay(object.Section.TimeRange.Min))})
		for entries.Next() {
			run := entries.Run()
			if bytes.Compare(run.Key, object.MinKey) < 0 || bytes.Compare(run.Key, object.MaxKey) > 0 {
				f.t.Fatalf("object %s has key %q outside its bounds", object.Key(), run.Key)
			}
			for _, entry := range run.Entries {
				copyCounts[describeEntry(run.Key, entry)]++
			}
		}
		requireNoError(f.t, entries.Err())
		entries.Close()
	}
	return copyCounts
}

// requireEntries checks that the manifests hold each flushed entry within retention 1 to maxCopies times, and no other.
func (f *fixture) requireEntries(maxCopies int) {
	f.t.Helper()
	for tenant, expected := range f.entries {
		actual := f.readEntries(tenant)
		for description, timestamp := range expected {
			if f.retention == 0 || timestamp >= time.Now().Add(-f.retention).UnixNano() {
				if count := actual[description]; count < 1 || count > maxCopies {
					f.t.Fatalf("tenant %s has %d copies of %s, expected 1 to %d", tenant, count, description, maxCopies)
				}
				delete(actual, description)
			}
		}
		if len(actual) > 0 {
			f.t.Fatalf("tenant %s has %d entries that are expired or were never flushed", tenant, len(actual))
		}
	}
}

func (f *fixture) verifyBucket() verify.Report {
	f.t.Helper()
	report, err := verify.Run(f.t.Context(), f.flusher.store, verify.Options{})
	requireNoError(f.t, err)
	return report
}

// requireFinalForm checks that each entry is stored once, each day is one dense sorted run, and nothing else is stored but spare objects.
func (f *fixture) requireFinalForm() {
	f.t.Helper()
	f.requireEntries(1)
	var entryCount, spareCount int64
	for tenant := range f.entries {
		runsByDay := map[int64]uint64{}
		spareCount += f.countSpareEntries(tenant)
		for _, object := range catalog.OmitSpareObjects(f.listObjects(tenant)) {
			day := merge.GetDay(object.Section.TimeRange.Min)
			if run, isKnown := runsByDay[day]; isKnown && run != object.SortedRun {
				f.t.Fatalf("day %d of tenant %s has several sorted runs", day, tenant)
			}
			if !object.IsDense || !object.IsChecked {
				f.t.Fatalf("object %s has the fast encoding, or is unchecked", object.Key())
			}
			runsByDay[day] = object.SortedRun
			entryCount += object.Section.EntryCount
		}
	}
	if report := f.verifyBucket(); report.ProblemCount+report.UnreferencedCount+report.Level0ObjectCount != 0 ||
		report.StoredEntries != entryCount+spareCount || report.DistinctEntries != entryCount {
		f.t.Fatalf("report is %+v, expected %d entries and only live tenant objects", report, entryCount)
	}
}

// requestCounter counts bucket requests by operation.
type requestCounter struct {
	mutex  sync.Mutex
	counts map[bucket.Operation]int
}

// countRequests makes each later request take latency, and counts it.
func (f *fixture) countRequests(latency time.Duration) *requestCounter {
	counter := &requestCounter{counts: map[bucket.Operation]int{}}
	f.bucket.SetHook(func(_ context.Context, operation bucket.Operation, _ string, apply func() error) error {
		counter.mutex.Lock()
		counter.counts[operation]++
		counter.mutex.Unlock()
		time.Sleep(latency)
		return apply()
	})
	return counter
}

func requireRequests(t *testing.T, counter *requestCounter, expected map[bucket.Operation]int) {
	t.Helper()
	if !maps.Equal(counter.counts, expected) {
		t.Fatalf("sent %v, expected %v", counter.counts, expected)
	}
}

// failRequests fails each request of the operation whose key starts with prefix.
func (f *fixture) failRequests(failing bucket.Operation, prefix string) {
	f.bucket.SetHook(func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
		if operation == failing && strings.HasPrefix(key, prefix) {
			return errInjected
		}
		return apply()
	})
}

// corruptObject flips one bit of an object, and returns a function that restores it.
func (f *fixture) corruptObject(key string, offset int64) (restore func()) {
	f.t.Helper()
	original, _, err := f.bucket.Get(f.t.Context(), key, "")
	requireNoError(f.t, err)
	corrupt := bytes.Clone(original)
	corrupt[offset] ^= 1
	requireNoError(f.t, f.bucket.Put(f.t.Context(), key, corrupt))
	return func() { requireNoError(f.t, f.bucket.Put(f.t.Context(), key, original)) }
}
