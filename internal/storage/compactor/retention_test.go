package compactor

import (
	"context"
	"encoding/json"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
)

func TestNeitherAFastClockNorAFailedReadExpiresAnEntry(t *testing.T) {
	for name, config := range map[string]Config{
		"fast clock":        {},
		"unknown retention": {ReadRetention: func(context.Context, string) (time.Duration, error) { return time.Second, errInjected }},
		"unconfirmed time":  {ReadConfirmedTime: func(context.Context) (time.Time, error) { return time.Now().Add(31 * day), errInjected }},
	} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.retention = 30 * day
			environment := catalog.NewSystemEnvironment()
			environment.Now = func() time.Time { return time.Now().Add(31 * day) }
			config.Store = catalog.NewStore(catalog.Config{Bucket: f.bucket, Environment: &environment})
			node := f.newCompactorWithConfig(config)
			objects := f.flushTenants(2, 1)
			requireNoError(t, node.Publish(t.Context(), objects[:1]))
			maintenanceError := node.Maintain(t.Context())
			f.requirePublished(objects[1], false)
			for _, err := range []error{maintenanceError, node.CompactAll(t.Context(), 0)} {
				if (err == nil) != (name == "fast clock") {
					t.Errorf("%s: the error is %v", name, err)
				}
			}
			f.requireFinalForm()
		})
	}
}

func TestPublishingKeepsExpiredEntriesAndEveryExpiryIsLoggedAndCounted(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var log strings.Builder
		f.flusher = f.newCompactorWithConfig(Config{Logger: slog.New(slog.NewJSONHandler(&log, nil))})
		f.retention = 2 * day
		f.publishRecords(f.newRecord(push{"acme", 10, 100, 5 * day}))
		if actual := len(f.readEntries("acme")); actual != 1000 {
			t.Fatalf("published %d entries, expected 1000", actual)
		}
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		f.requireFinalForm()
		loggedCount := 0
		for line := range strings.Lines(log.String()) {
			var event struct {
				EntryCount int `json:"entry_count"`
			}
			requireNoError(t, json.Unmarshal([]byte(line), &event))
			loggedCount += event.EntryCount
		}
		expected := 1000 - len(f.readEntries("acme"))
		if counted := int(testutil.ToFloat64(f.flusher.metrics.expiredEntries)); counted != expected || loggedCount != expected {
			t.Errorf("counted %d expired entries and logged %d, expected %d", counted, loggedCount, expected)
		}
	})
}

func TestRetentionThatIsLengthenedDuringAMergeKeepsTheEntries(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.publishRecords(f.newRecord(push{"acme", 10, 10, 2 * time.Hour}))
		f.retention = time.Hour
		f.interceptOnce(bucket.OperationPut, "tenants/", func(apply func() error) error {
			f.retention = day
			return apply()
		})
		requireErrorNaming(t, f.flusher.CompactAll(t.Context(), 0), "retention")
		f.requireEntries(1)
	})
}

func TestReplacedObjectsAreDeletedSoonAfterARestart(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for range 2 {
			f.publishRecords(f.newRecord(push{"acme", 3, 3, time.Hour}))
		}
		requireNoError(t, f.flusher.CompactAll(t.Context(), time.Minute))
		f.runInBackground(2*time.Hour, f.newCompactor())
		f.requireFinalForm()
	})
}

func TestAllTimersFollowTheCompactionInterval(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.publishRecords(f.newRecord(push{"acme", 3, 30, 3 * day}))
		f.flushRecords(2, f.newRecord(push{"acme", 1, 1, time.Hour}))
		time.Sleep(12 * time.Hour)
		f.runInBackground(time.Minute, f.newCompactorWithConfig(Config{CompactionInterval: time.Second, DeletionDelay: time.Second}))
		f.requireFinalForm()
	})
}

// The expiry's conditional PUT is in flight while the retention is lengthened, and the root changes.
func TestPausedExpiryDoesNotCommitUnderALongerRetention(t *testing.T) {
	for name, span := range map[string]time.Duration{"whole objects": time.Hour, "merge": 4 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.publishRecords(f.newRecord(push{"acme", 10, 10, span}))
				time.Sleep(3*time.Hour - span/2)
				f.retention = 2 * time.Hour
				f.interceptOnce(bucket.OperationPutIf, "manifests/", func(apply func() error) error {
					f.retention = day
					_, err := f.flusher.store.ReadExpiries(t.Context(), []string{"acme"})
					requireNoError(t, err)
					return apply()
				})
				requireErrorNaming(t, f.flusher.CompactAll(t.Context(), 0), "retention")
				f.requireEntries(1)
			})
		})
	}
}

func TestForcedCompactionRemovesAllThatHadExpiredAtItsStart(t *testing.T) {
	for lag, expectedCount := range map[time.Duration]int{time.Second: 0, time.Minute: 100} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			node := f.newCompactorWithConfig(Config{
				GetEarliestTime:   time.Now,
				ReadConfirmedTime: func(context.Context) (time.Time, error) { return time.Now().Add(-lag), nil },
			})
			f.flushRecords(1, f.newRecord(push{"acme", 10, 10, 100 * time.Millisecond}))
			f.retention = time.Second
			time.Sleep(f.retention + time.Millisecond)
			err := node.CompactAll(t.Context(), time.Hour)
			if actual := len(f.readEntries("acme")); actual != expectedCount || (err == nil) != (actual == 0) {
				t.Errorf("with a lag of %s, %d entries remain, expected %d; the error is %v", lag, actual, expectedCount, err)
			}
		})
	}
}

func TestManifestRecordsTheCutoffOfAnExpiry(t *testing.T) {
	runWithUsageFixture(t, func(t *testing.T, f *usageFixture) {
		f.publishRecords(f.newLines("expired", 10, 3*time.Hour))
		expected := f.listObjects(billedTenant)[0].Section.TimeRange.Max
		f.retention = 2 * time.Hour
		requireNoError(t, f.flusher.Maintain(t.Context()))
		byTenant, err := f.flusher.store.ReadExpiries(t.Context(), nil)
		requireNoError(t, err)
		if actual := byTenant[billedTenant]; len(actual) != 1 || actual[0].Deletion.TimeRange.Max != expected {
			t.Errorf("the expiries are %+v, expected one with the cutoff %d", actual, expected)
		}
	})
}
