package tenant

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/model"
	"ringlog/internal/status"
)

var assumptionTime = time.Unix(1_800_000_000, 0)

// newUnknownExpiryStore returns a store at assumptionTime whose manifest has an unknown expiry with end.
func newUnknownExpiryStore(t *testing.T, end int64) *expiryStore {
	s := newExpiryStore(t)
	s.getTime = func() time.Time { return assumptionTime }
	s.expiries = []model.Expiry{model.NewUnknownExpiry(end)}
	return s
}

// newAssumedDeletion returns the deletion of the entries that are older than age at assumptionTime.
func newAssumedDeletion(age time.Duration) model.Deletion {
	return newExpiryDeletion(assumptionTime.Add(-age).UnixNano()-1, assumptionTime.Add(model.ExpiryArrivalMargin).UnixMicro())
}

func TestUnknownExpiryBecomesTheLargestPermittedDeletionOnce(t *testing.T) {
	s := newUnknownExpiryStore(t, assumptionTime.Add(-time.Minute).UnixMicro())
	s.lengthenAndCheck(t, newAssumedDeletion(time.Hour+time.Minute))
	s.lengthenAndCheck(t, newAssumedDeletion(time.Hour+time.Minute))
}

func TestUnknownExpiryCoversEachStreamRetention(t *testing.T) {
	s := newUnknownExpiryStore(t, model.UnboundedEnd)
	unknown := s.expiries
	s.expiries = nil
	overrides := Overrides{Retention: Duration(48 * time.Hour)}
	requireNoError(t, overrides.StreamRetention.setRules([]retentionRule{{Selector: `{app="a"}`, Period: minStreamPeriod}}))
	requireNoError(t, s.UpdateOverrides(t.Context(), "acme", true, func(Overrides) (Overrides, error) { return overrides, nil }))
	s.expiries = unknown
	stream, whole := newAssumedDeletion(24*time.Hour), newAssumedDeletion(48*time.Hour)
	stream.Query = `{app="a"}`
	whole.ArrivalEnd++
	s.lengthenAndCheck(t, stream, whole)
}

func TestShorteningAfterAnUnknownExpiryIsReversible(t *testing.T) {
	for end, expectedAge := range map[int64]time.Duration{assumptionTime.UnixMicro(): time.Hour, assumptionTime.UnixMicro() + 1: time.Second} {
		s := newUnknownExpiryStore(t, end)
		requireNoError(t, setAcmeRetention(s.Store, time.Second))
		s.lengthenAndCheck(t, newAssumedDeletion(expectedAge))
	}
}

func TestUnknownExpiryNeedsTheConfirmedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newUnknownExpiryStore(t, model.UnboundedEnd)
		s.readConfirmedTime = func(context.Context) (time.Time, error) { return time.Time{}, errors.New("injected fault") }
		requireError(t, setAcmeRetention(s.Store, 2*time.Hour), status.Unavailable, `tenant "acme" has no record`)
		checkEqual(t, time.Hour, s.GetLimits("acme").Retention)
		// The node's clock is an hour ahead, and the change waits for a second.
		s.readConfirmedTime = func(context.Context) (time.Time, error) { return assumptionTime.Add(-time.Hour), nil }
		s.lengthenAndCheck(t, newAssumedDeletion(2*time.Hour-time.Second))
	})
}

func TestUpgradeWithALongerFileAssumesTheExpiryOnceTheNodeRuns(t *testing.T) {
	path := filepath.Join(t.TempDir(), "config.yaml")
	requireNoError(t, os.WriteFile(path, []byte("limits: {retention: 90d}"), 0o600))
	synctest.Test(t, func(t *testing.T) {
		objects := buckettest.NewMemory()
		earlier := newTestStore(t, objects, "")
		requireNoError(t, earlier.Start(t.Context(), AuthToken))
		stored := earlier.content.Load().root
		next := stored.Value
		next.header = header{Format: formatVersion - 1, Version: stored.Version + 1}
		_, err := earlier.root.Write(t.Context(), stored, next)
		requireNoError(t, err)

		s := newTestStore(t, objects, path)
		s.SetExpiryReader(newAcmeExpiryReader(model.NewUnknownExpiry(assumptionTime.UnixMicro())))
		requireNoError(t, s.Start(t.Context(), AuthToken))
		checkEqual(t, true, s.CheckRetentionsRecorded() != nil)
		_, err = earlier.ReadRetention(t.Context(), "acme")
		requireError(t, err, status.Unavailable, "unfinished")
		s.getTime = func() time.Time { return assumptionTime }
		s.readConfirmedTime = func(context.Context) (time.Time, error) { return assumptionTime, nil }
		go func() { _ = s.Run(t.Context(), new(fakeCluster)) }()
		synctest.Wait()
		requireNoError(t, s.CheckRetentionsRecorded())
		checkEqual(t, longRetention, s.GetLimits("acme").Retention)
		checkEqual(t, model.Deletions{newAssumedDeletion(30 * 24 * time.Hour)}, s.GetExpiryDeletions("acme"))
	})
}

func newAcmeExpiryReader(expiries ...model.Expiry) ExpiryReader {
	return func(context.Context, []string, func(string) bool) (map[string][]model.Expiry, error) {
		return map[string][]model.Expiry{"acme": expiries}, nil
	}
}

func TestRepairKeepsTheDeletionsOfExpiriesAndAddsRecordedOnes(t *testing.T) {
	s := newExpiryStore(t)
	first, second := newExpiryDeletion(100, 1000), newExpiryDeletion(50, 2000)
	s.recordExpiry(first)
	s.lengthenAndCheck(t, first)
	second.Query = `{app="a"}`
	s.recordExpiry(second)
	requireNoError(t, s.bucket.Delete(t.Context(), rootKey))
	repairer := NewRegistry(s.bucket)
	repairer.SetExpiryReader(newAcmeExpiryReader(model.NewUnknownExpiry(model.UnboundedEnd), s.expiries[0]))
	requireNoError(t, repairer.RepairSettings(t.Context(), true))
	checkEqual(t, model.Deletions{first, second}, repairer.GetExpiryDeletions("acme"))
}

func TestRepairOfAPageStopsExpiriesWhileItReadsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, expected := newExpiryStore(t), newExpiryDeletion(100, 1000)
		s.recordExpiry(expected)
		s.lengthenAndCheck(t, expected)
		requireNoError(t, s.bucket.Delete(t.Context(), s.content.Load().root.Value.Pages[getPageIndex("acme")].Key))
		repairer := NewRegistry(s.bucket)
		repairer.SetExpiryReader(func(ctx context.Context, _ []string, _ func(string) bool) (map[string][]model.Expiry, error) {
			_, err := s.ReadRetention(ctx, "acme")
			requireError(t, err, status.Unavailable, "unfinished")
			return map[string][]model.Expiry{"acme": s.expiries}, nil
		})
		requireNoError(t, repairer.RepairSettings(t.Context(), true))
		checkEqual(t, model.Deletions{expected}, repairer.GetExpiryDeletions("acme"))
		_, err := s.ReadRetention(t.Context(), "acme")
		requireNoError(t, err)
	})
}
