package tenant

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/model"
	"ringlog/internal/status"
)

func TestUnknownExpiryDeletesNothing(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	for _, end := range []int64{now.Add(-time.Minute).UnixMicro(), now.Add(time.Minute).UnixMicro(), model.UnboundedEnd} {
		s := newExpiryStore(t)
		s.getTime = func() time.Time { return now }
		s.expiries = []model.Expiry{model.NewUnknownExpiry(end)}
		for _, retention := range []time.Duration{time.Minute, time.Second} {
			requireNoError(t, setAcmeRetention(s.Store, retention))
		}
		s.lengthenAndCheck(t)
	}
}

func TestLongerFileOfAStartingNodeIsRecordedOnceTheNodeRuns(t *testing.T) {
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
		expected := newExpiryDeletion(100, 1000)
		s.SetExpiryReader(newAcmeExpiryReader(model.Expiry{Deletion: expected, SettingsVersion: next.Version}), StoredEntries{})
		s.StoredEntries.Publish = func(context.Context) error { return ErrNotStarted }
		requireNoError(t, s.Start(t.Context(), AuthToken))
		checkEqual(t, true, s.CheckRetentionsRecorded() != nil)
		_, err = earlier.ReadRetention(t.Context(), "acme")
		requireError(t, err, status.Unavailable, "unfinished")
		s.StoredEntries = newEmptyStoredEntries()
		go func() { _ = s.Run(t.Context(), new(fakeCluster)) }()
		synctest.Wait()
		requireNoError(t, s.CheckRetentionsRecorded())
		checkEqual(t, longRetention, s.GetLimits("acme").Retention)
		checkEqual(t, model.Deletions{expected}, s.GetExpiryDeletions("acme"))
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
	repairer.SetExpiryReader(newAcmeExpiryReader(model.NewUnknownExpiry(model.UnboundedEnd), s.expiries[0]), newEmptyStoredEntries())
	requireNoError(t, repairer.RepairSettings(t.Context(), true))
	checkEqual(t, model.Deletions{first, second}, repairer.GetExpiryDeletions("acme"))
}

func TestRepairAddsNoDeletionIfTheSearchOfStoredEntriesFails(t *testing.T) {
	s := newExpiryStore(t)
	s.recordExpiry(newExpiryDeletion(100, 1000))
	requireNoError(t, s.bucket.Delete(t.Context(), rootKey))
	repairer := NewRegistry(s.bucket)
	repairer.SetExpiryReader(newAcmeExpiryReader(s.expiries...), StoredEntries{
		FindHarmlessCutoff: func(context.Context, string, model.Deletion) (int64, error) { return 0, os.ErrNotExist },
	})
	requireNoError(t, repairer.RepairSettings(t.Context(), true))
	checkEqual(t, 0, len(repairer.GetExpiryDeletions("acme")))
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
		}, newEmptyStoredEntries())
		requireNoError(t, repairer.RepairSettings(t.Context(), true))
		checkEqual(t, model.Deletions{expected}, repairer.GetExpiryDeletions("acme"))
		_, err := s.ReadRetention(t.Context(), "acme")
		requireNoError(t, err)
	})
}

func TestDeletionOfARepairAppliesOnlyAfterAPublicationAndASearch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, recorded := newExpiryStore(t), newExpiryDeletion(100, 1000)
		s.recordExpiry(recorded)
		requireNoError(t, s.bucket.Delete(t.Context(), rootKey))
		repairer := NewRegistry(s.bucket)
		repairer.SetExpiryReader(newAcmeExpiryReader(s.expiries...), newEmptyStoredEntries())
		requireNoError(t, repairer.RepairSettings(t.Context(), true))

		catchUpEnd := time.Now().Add(5 * expiryCheckTimeout)
		s.StoredEntries.Publish = func(context.Context) error {
			if time.Now().Before(catchUpEnd) {
				return os.ErrDeadlineExceeded
			}
			return nil
		}
		s.StoredEntries.FindHarmlessCutoff = func(context.Context, string, model.Deletion) (int64, error) { return 49, nil }
		go func() { _ = s.Run(t.Context(), new(fakeCluster)) }()
		requireNoError(t, s.ApplyRetentions(t.Context(), true))
		removable, _, err := s.ReadRemovableDeletions(t.Context(), "acme", time.Now())
		requireNoError(t, err)
		checkEqual(t, 0, len(removable)+len(s.GetDeletions("acme", time.Now)))
		checkEqual(t, model.Deletions{recorded}, s.GetExpiryDeletions("acme"))

		time.Sleep(time.Until(catchUpEnd) + 2*recordReportInterval)
		expected := model.Deletions{newExpiryDeletion(49, 1000)}
		checkEqual(t, []model.Deletions{expected, expected}, []model.Deletions{s.GetDeletions("acme", time.Now), s.GetExpiryDeletions("acme")})
	})
}

func TestUncheckedDeletionIsStoredAsAnEmptyRange(t *testing.T) {
	checked, unchecked := newExpiryDeletion(100, 1000), newExpiryDeletion(200, 2000)
	expected := expiredEntries{Deletions: model.Deletions{checked}, Unchecked: model.Deletions{unchecked}, MinVersion: 3}
	data, err := json.Marshal(expected)
	requireNoError(t, err)
	var decoded expiredEntries
	requireNoError(t, json.Unmarshal(data, &decoded))
	checkEqual(t, expected, decoded)

	var previous storedExpiredEntries
	requireNoError(t, json.Unmarshal(data, &previous))
	checkEqual(t, false, previous.Deletions[1:].Overlaps(model.AllTime))
	placeholder := model.Deletion{Query: noStreamsQuery, TimeRange: unchecked.TimeRange, ArrivalEnd: 1}
	previous.Deletions = append(model.Deletions{placeholder}, previous.Deletions...)
	data, err = json.Marshal(previous)
	requireNoError(t, err)
	requireNoError(t, json.Unmarshal(data, &decoded))
	checkEqual(t, expected, decoded)

	later := newExpiryDeletion(150, 3000)
	previous.Deletions = append(previous.Deletions, later)
	data, err = json.Marshal(previous)
	requireNoError(t, err)
	requireNoError(t, json.Unmarshal(data, &decoded))
	checkEqual(t, expiredEntries{Deletions: model.Deletions{checked, later}, MinVersion: 3}, decoded)
}
