package usage

import (
	"context"
	"errors"
	"log/slog"
	"reflect"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/bucket/document"
	"ringlog/internal/catalog"
	"ringlog/internal/goldentest"
	"ringlog/internal/ingestrules"
	"ringlog/internal/knownbug"
	"ringlog/internal/memory"
	"ringlog/internal/sched"
)

// fakeCluster measures the tenant "acme", which has a manifest.
type fakeCluster struct {
	t                *testing.T
	store            *catalog.Store
	now              time.Time
	measurement      *Measurement
	measurementCount int
	// getLastRemovedTimestamp and counterDirectory configure the next service.
	getLastRemovedTimestamp func(tenant string) int64
	counterDirectory        string
	// beforeMeasurement runs once, during the next sample.
	beforeMeasurement func()
}

func newFakeCluster(t *testing.T) *fakeCluster {
	c := &fakeCluster{t: t, store: catalog.NewStore(catalog.Config{Bucket: buckettest.NewMemory()}), now: time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)}
	_, err := c.store.Begin(t.Context(), "acme")
	requireEqual(t, nil, err)
	return c
}

func (c *fakeCluster) IsUsageOwner(context.Context) bool { return true }

func (c *fakeCluster) CountNodes() int { return 1 }

func (c *fakeCluster) PublishCluster(context.Context) error { return nil }

func (c *fakeCluster) MeasureBatch(context.Context, []string) (BatchResult, error) {
	result := BatchResult{Measurements: []*Measurement{c.measurement}}
	if c.measurement == nil {
		result.Error = "no quorum"
	}
	if run := c.beforeMeasurement; run != nil {
		c.beforeMeasurement = nil
		run()
	}
	c.measurementCount++
	return result, nil
}

// startService returns the service of a new process.
func (c *fakeCluster) startService() *Service {
	return New(Config{
		Store: c.store, Cluster: c, Now: func() time.Time { return c.now }, Logger: slog.New(slog.DiscardHandler),
		Memory: memory.NewManager(256 << 20), Scheduler: sched.New(1),
		GetLastRemovedTimestamp: c.getLastRemovedTimestamp, CounterDirectory: c.counterDirectory,
		ReadConfirmedTime: func(context.Context) (time.Time, error) { return c.now, nil },
	})
}

func (c *fakeCluster) advanceDays(dayCount int) {
	c.t.Helper()
	c.now = c.now.AddDate(0, 0, dayCount)
	service := c.startService()
	_, err := service.finalizePastDays(c.t.Context())
	if dayCount > 0 && c.measurement == nil {
		// A failed measurement is repeated before the day ends without it.
		requireEqual(c.t, true, err != nil)
		c.now = c.now.Add(maxOmissionRetryTime)
		_, err = service.finalizePastDays(c.t.Context())
	}
	requireEqual(c.t, nil, err)
}

func (c *fakeCluster) readAllRows() (rows []Row) {
	c.t.Helper()
	requireEqual(c.t, nil, c.startService().visitRows(c.t.Context(), selection{lastDay: c.now}, func(dayRows []Row) error {
		rows = append(rows, dayRows...)
		return nil
	}))
	return rows
}

func requireEqual[Value any](t *testing.T, expected, actual Value) {
	t.Helper()
	if difference := cmp.Diff(expected, actual); difference != "" {
		t.Fatalf("-expected +actual:\n%s", difference)
	}
}

func TestEachByteCountsOnOneDay(t *testing.T) {
	c := newFakeCluster(t)
	c.advanceDays(0)
	for index, test := range []struct {
		name        string
		measurement *Measurement
		expected    int64
	}{
		{"first day", &Measurement{TotalBytes: 100, StoredBytes: 1}, 100},
		{"removal of counted duplicates", &Measurement{TotalBytes: 90, StoredBytes: 1}, 0},
		{"credit for those", &Measurement{TotalBytes: 130, StoredBytes: 1}, 30},
		{"failed measurement", nil, 0},
		{"day after the failure", &Measurement{TotalBytes: 200, StoredBytes: 1}, 70},
		{"rebuilt manifest", &Measurement{TotalBytes: -40, ResetVersion: 9, StoredBytes: 1}, 0},
		{"day after the rebuild", &Measurement{TotalBytes: -15, ResetVersion: 9, StoredBytes: 1}, 25},
	} {
		expected := Row{Day: formatDay(c.now), Tenant: "acme", IngestedBytes: test.expected, StoredBytes: 1, IsFinal: true}
		expected.IsStale = test.measurement == nil || test.name == "rebuilt manifest"
		c.measurement = test.measurement
		c.advanceDays(1)
		if actual := c.readAllRows()[index]; !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: row = %+v, expected %+v", test.name, actual, expected)
		}
	}
}

func TestIdleTenantStoresOnEveryDay(t *testing.T) {
	c := newFakeCluster(t)
	c.measurement = &Measurement{TotalBytes: 100, StoredBytes: 7}
	requireEqual(t, nil, c.startService().takeSample(t.Context(), ""))
	c.advanceDays(2)
	requireEqual(t, []Row{
		{Day: "2027-01-01", Tenant: "acme", IngestedBytes: 100, StoredBytes: 7, IsFinal: true},
		{Day: "2027-01-02", Tenant: "acme", StoredBytes: 7, IsFinal: true},
		{Day: "2027-01-03", Tenant: "acme", StoredBytes: 7},
	}, c.readAllRows())
}

func TestPausedSamplerCannotChangeAFinalDay(t *testing.T) {
	c := newFakeCluster(t)
	c.measurement = &Measurement{TotalBytes: 100}
	c.beforeMeasurement = func() {
		c.measurement = &Measurement{TotalBytes: 150}
		c.advanceDays(1)
	}
	requireEqual(t, nil, c.startService().takeSample(t.Context(), ""))
	requireEqual(t, []Row{{Day: "2027-01-01", Tenant: "acme", IngestedBytes: 150, IsFinal: true}}, c.readAllRows())
}

func TestCountersOfAllProcessesCountOnceOnTheirDay(t *testing.T) {
	c := newFakeCluster(t)
	c.measurement = &Measurement{}
	c.advanceDays(0)
	services := []*Service{c.startService(), c.startService()}
	for _, service := range append(services, services...) {
		service.CountScannedBytes("acme", 10)
		requireEqual(t, nil, service.SaveCounters(t.Context()))
	}
	services[0].CountScannedBytes("acme", 1)
	c.now = c.now.Add(dayDuration)
	services[0].CountRefusedBytes("acme", 5)
	requireEqual(t, nil, services[0].SaveCounters(t.Context()))
	requireEqual(t, nil, services[1].takeSample(t.Context(), ""))
	requireEqual(t, []Row{{Day: "2027-01-01", Tenant: "acme", ScannedBytes: 41, IsFinal: true}, {Day: "2027-01-02", Tenant: "acme", RefusedBytes: 5}}, c.readAllRows())
	requireEqual(t, nil, c.store.Bucket().List(t.Context(), CounterPrefix+"2027-01-01", func(info bucket.ObjectInfo) error {
		return errors.New(info.Key + " is not deleted")
	}))
}

func TestDamagedOpenDayIsComputedAgainAndADamagedFinalDayIsAnError(t *testing.T) {
	c := newFakeCluster(t)
	c.measurement = &Measurement{TotalBytes: 100}
	c.advanceDays(0)
	c.advanceDays(1)
	c.measurement = &Measurement{TotalBytes: 130}
	for _, damage := range []func(key string) error{
		func(key string) error { return c.store.Bucket().Delete(t.Context(), key) },
		func(key string) error { return c.store.Bucket().Put(t.Context(), key, []byte("corrupt")) },
	} {
		requireEqual(t, nil, damage(DayPrefix+"2027-01-02"))
		requireEqual(t, nil, c.startService().takeSample(t.Context(), ""))
		requireEqual(t, Row{Day: "2027-01-02", Tenant: "acme", IngestedBytes: 30}, c.readAllRows()[1])
	}
	requireEqual(t, nil, c.store.Bucket().Delete(t.Context(), DayPrefix+"2027-01-01"))
	_, err := c.requestReport("")
	requireEqual(t, true, document.IsDamage(err))
}

func TestFormatsMatchTheirGoldenFiles(t *testing.T) {
	goldentest.RequireMessage[BatchResult](t, "batch_result.cbor")
	requireGoldenDocument(t, "v1.counters", countersCodec, countersByTenant{"acme": {ScannedBytes: 1, RefusedBytes: 2}})
	effects := map[string]ingestrules.Effect{"health": {LineCount: 3, ByteCount: 4}}
	requireGoldenDocument(t, "v2.counters", countersCodec, countersByTenant{"acme": {LimitedBytes: 5, RuleEffects: effects}})
	requireGoldenDocument(t, "v3.day", dayCodec, dayRecord{Accounts: []account{{Tenant: "acme", Counters: counters{RuleEffects: effects}}}})
	requireGoldenDocument(t, "v1.day", newDayDocument(nil, "").Codec, dayRecord{IsFinal: true, Accounts: []account{
		{Tenant: "acme", Latest: Measurement{1, 2, 3, 7, RecentBytes{8, 9, 10}, RecentBytes{}, 0, 0}, StartBytes: 4, Counters: counters{ScannedBytes: 5, RefusedBytes: 6}, IsStale: true},
	}})
	requireGoldenDocument(t, "v2.day", newDayDocument(nil, "").Codec, dayRecord{HasOmissionCounts: true, Accounts: []account{
		{Tenant: "acme", Latest: Measurement{Retained: RecentBytes{1, 2, 3}, OmissionCount: 4, AbandonedBytes: 9}, HasOmission: true, Dropped: droppedBytes{5, 6, 7, 8}},
	}})
}

func requireGoldenDocument[Value any](t *testing.T, name string, codec document.Codec[Value], value Value) {
	t.Helper()
	goldentest.RequireCodec(t, name, value, func(value Value) ([]byte, error) { return codec.Encode(value, 7) },
		func(data []byte) (Value, error) {
			value, _, err := codec.Decode(data)
			return value, err
		})
}

func TestRestoreOfACopyWithOnlyTheMarkerOfTheOpenDayLeavesNoDamage(t *testing.T) {
	const key = DayPrefix + "2027-01-01"
	c := newFakeCluster(t)
	c.advanceDays(0)
	requireEqual(t, nil, c.store.Bucket().Delete(t.Context(), key))
	requireEqual(t, nil, FinishRestore(t.Context(), c.store.Bucket()))
	requireEqual(t, nil, VerifyDay(t.Context(), c.store.Bucket(), key))
}

func TestCountersSurviveACrash(t *testing.T) {
	c := newFakeCluster(t)
	c.measurement = &Measurement{}
	c.advanceDays(0)
	c.startService().CountScannedBytes("acme", 10)
	c.advanceDays(1)
	knownbug.Expect(t, "A crash loses scanned and refused bytes", "unsaved bytes", func() error {
		if len(c.readAllRows()) == 0 {
			return errors.New("no day has the unsaved bytes")
		}
		return nil
	})
}
