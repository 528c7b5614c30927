package usage

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/catalog"
	"ringlog/internal/goldentest"
)

// fakeCluster measures the tenant "acme", which has a manifest.
type fakeCluster struct {
	t                *testing.T
	store            *catalog.Store
	now              time.Time
	measurement      *Measurement
	measurementCount int
	// beforeMeasurement runs once, during the next sample.
	beforeMeasurement func()
}

func newFakeCluster(t *testing.T) *fakeCluster {
	c := &fakeCluster{t: t, store: catalog.NewStore(catalog.Config{Bucket: buckettest.NewMemory()}), now: time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)}
	_, err := c.store.Begin(t.Context(), "acme")
	requireEqual(t, nil, err)
	return c
}

func (c *fakeCluster) IsUsageOwner() bool { return true }

func (c *fakeCluster) CountNodes() int { return 1 }

func (c *fakeCluster) PrepareSample(context.Context) (map[string]bool, error) { return nil, nil }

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
		ReadConfirmedTime: func(context.Context) (time.Time, error) { return c.now, nil },
	})
}

func (c *fakeCluster) advanceDays(dayCount int) {
	c.t.Helper()
	c.now = c.now.AddDate(0, 0, dayCount)
	_, err := c.startService().finalizePastDays(c.t.Context())
	requireEqual(c.t, nil, err)
}

func (c *fakeCluster) readAllRows() (rows []Row) {
	c.t.Helper()
	for day := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC); day.Before(c.now); day = day.Add(dayDuration) {
		dayRows, err := c.startService().ReadRows(c.t.Context(), day, "")
		requireEqual(c.t, nil, err)
		rows = append(rows, dayRows...)
	}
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
		expected := Row{Day: FormatDay(c.now), Tenant: "acme", IngestedBytes: test.expected, StoredBytes: 1, IsFinal: true, IsStale: test.measurement == nil}
		c.measurement = test.measurement
		c.advanceDays(1)
		if actual := c.readAllRows()[index]; actual != expected {
			t.Errorf("%s: row = %+v, expected %+v", test.name, actual, expected)
		}
	}
}

func TestIdleTenantIsMeasuredOnceAndStoresOnEveryDay(t *testing.T) {
	c := newFakeCluster(t)
	manifest, err := c.store.ReadManifest(t.Context(), "acme")
	requireEqual(t, nil, err)
	c.measurement = &Measurement{TotalBytes: 100, StoredBytes: 7, RootETag: manifest.GetRootETag()}
	requireEqual(t, nil, c.startService().TakeSample(t.Context(), ""))
	c.advanceDays(2)
	requireEqual(t, []Row{
		{Day: "2027-01-01", Tenant: "acme", IngestedBytes: 100, StoredBytes: 7, IsFinal: true},
		{Day: "2027-01-02", Tenant: "acme", StoredBytes: 7, IsFinal: true},
		{Day: "2027-01-03", Tenant: "acme", StoredBytes: 7},
	}, c.readAllRows())
	requireEqual(t, 1, c.measurementCount)
}

func TestPausedSamplerCannotChangeAFinalDay(t *testing.T) {
	c := newFakeCluster(t)
	c.measurement = &Measurement{TotalBytes: 100}
	c.beforeMeasurement = func() {
		c.measurement = &Measurement{TotalBytes: 150}
		c.advanceDays(1)
	}
	requireEqual(t, nil, c.startService().TakeSample(t.Context(), ""))
	requireEqual(t, []Row{{Day: "2027-01-01", Tenant: "acme", IngestedBytes: 150, IsFinal: true}}, c.readAllRows())
}

func TestScansOfAllProcessesCountOnceOnTheirDay(t *testing.T) {
	c := newFakeCluster(t)
	c.measurement = &Measurement{}
	c.advanceDays(0)
	services := []*Service{c.startService(), c.startService()}
	for _, service := range append(services, services...) {
		service.CountScannedBytes("acme", 10)
		requireEqual(t, nil, service.SaveScans(t.Context()))
	}
	services[0].CountScannedBytes("acme", 1)
	c.now = c.now.Add(dayDuration)
	services[0].CountScannedBytes("acme", 5)
	requireEqual(t, nil, services[0].SaveScans(t.Context()))
	requireEqual(t, nil, services[1].TakeSample(t.Context(), ""))
	requireEqual(t, []Row{{Day: "2027-01-01", Tenant: "acme", ScannedBytes: 41, IsFinal: true}, {Day: "2027-01-02", Tenant: "acme", ScannedBytes: 5}}, c.readAllRows())
	requireEqual(t, nil, c.store.Bucket().List(t.Context(), scansPrefix+"2027-01-01", func(info bucket.ObjectInfo) error {
		return errors.New(info.Key + " is not deleted")
	}))
}

func TestBaselinesFollowTheBusiestDay(t *testing.T) {
	const secondsPerDay = 86_400
	actual := SuggestBaselines([]Row{
		{Day: "2027-01-01", Tenant: "busy", IngestedBytes: 1000 * secondsPerDay},
		{Day: "2027-01-02", Tenant: "busy", IngestedBytes: 10 * secondsPerDay},
		{Day: "2027-01-03", Tenant: "new", IngestedBytes: 500 * secondsPerDay / 4},
		{Day: "2027-01-01", Tenant: "small", IngestedBytes: 1},
		{Day: "2027-01-01", Tenant: "idle", StoredBytes: 1},
	}, time.Date(2027, 1, 3, 6, 0, 0, 0, time.UTC), 2, 100)
	requireEqual(t, map[string]int64{"busy": 2000, "new": 1000, "small": 100}, actual)
}

func TestFormatsMatchTheirGoldenFiles(t *testing.T) {
	goldentest.RequireMessage[BatchResult](t, "batch_result.cbor")
	encoded, err := getDayDocument(nil, time.Time{}).Codec.Encode(dayRecord{SampledAt: time.Unix(1_800_000_000, 0).UTC(), IsFinal: true, Accounts: map[string]account{
		"acme": {Measurement: Measurement{TotalBytes: 1, ResetVersion: 2, StoredBytes: 3, RootETag: "4"}, StartBytes: 5, ScannedBytes: 6, IsStale: true},
	}}, 7)
	requireEqual(t, nil, err)
	goldentest.RequireBytes(t, "v1.day", encoded)
}
