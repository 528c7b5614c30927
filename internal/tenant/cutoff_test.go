package tenant

import (
	"context"
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/version"
)

// expiryStore is a Store of cluster version 3 whose tenant "acme" has a manifest with expiries.
type expiryStore struct {
	*Store
	expiries    []model.Expiry
	isFinalized bool
}

func newExpiryStore(t *testing.T) *expiryStore {
	s := &expiryStore{Store: newTestStore(t, buckettest.NewMemory(), ""), isFinalized: true}
	s.connectRegistry(s.Registry)
	requireNoError(t, s.Start(t.Context(), AuthToken))
	return s
}

func (s *expiryStore) connectRegistry(registry *Registry) {
	registry.IsFeatureActive = func(version.Feature) bool { return s.isFinalized }
	registry.SetExpiryReader(func(context.Context, []string) (map[string][]model.Expiry, error) {
		return map[string][]model.Expiry{"acme": s.expiries}, nil
	})
}

func setAcmeRetention(store *Store, retention time.Duration) error {
	return store.UpdateOverrides(context.Background(), "acme", true, func(Overrides) (Overrides, error) {
		return Overrides{Retention: Duration(retention)}, nil
	})
}

func newExpiryDeletion(cutoff, arrivalEnd int64) model.Deletion {
	timeRange := model.TimeRange{Min: math.MinInt64, Max: cutoff}
	return model.Deletion{Query: model.AllStreamsQuery, TimeRange: timeRange, ArrivalEnd: arrivalEnd}
}

// expireEntries applies retention to "acme" at once, and returns the cutoff.
func (s *expiryStore) expireEntries(t *testing.T, retention time.Duration) int64 {
	t.Helper()
	requireNoError(t, setAcmeRetention(s.Store, retention))
	requireNoError(t, s.EndCancelPeriods(t.Context()))
	requireNoError(t, s.RecordCutoff(t.Context(), "acme", retention, time.Now()))
	cutoff := time.Now().Add(-retention).UnixNano() - 1
	s.expiries = []model.Expiry{{Deletion: newExpiryDeletion(cutoff, 1), SettingsVersion: s.GetVersion()}}
	return cutoff
}

func checkFloors(t *testing.T, registry *Registry, expectedCutoffs ...int64) {
	t.Helper()
	var actual []int64
	for _, floor := range registry.ListFloors("acme") {
		actual = append(actual, floor.TimeRange.Max)
	}
	checkEqual(t, expectedCutoffs, actual)
}

func TestTenantWithoutAnExpiryGetsNoFloor(t *testing.T) {
	s := newExpiryStore(t)
	requireNoError(t, s.RecordCutoff(t.Context(), "other", time.Duration(30*day), time.Now()))
	requireNoError(t, setAcmeRetention(s.Store, time.Duration(90*day)))
	checkFloors(t, s.Registry)
}

func TestShorterRetentionRemovesNothingDuringItsCancelPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newExpiryStore(t)
		cutoff := s.expireEntries(t, time.Duration(10*day))
		requireNoError(t, setAcmeRetention(s.Store, time.Hour))
		time.Sleep(defaultCancelPeriod - time.Second)
		requireNoError(t, s.RecordCutoff(t.Context(), "other", time.Duration(30*day), time.Now()))
		retention, err := s.ReadRetention(t.Context(), "acme")
		requireNoError(t, err)
		checkEqual(t, time.Duration(unlimitedRetention), retention)
		if s.RecordCutoff(t.Context(), "acme", time.Hour, time.Now()) == nil {
			t.Error("RecordCutoff succeeded during the cancel period")
		}
		requireNoError(t, setAcmeRetention(s.Store, time.Duration(20*day)))
		checkFloors(t, s.Registry, cutoff)

		requireNoError(t, setAcmeRetention(s.Store, time.Hour))
		time.Sleep(defaultCancelPeriod)
		requireNoError(t, s.RecordCutoff(t.Context(), "acme", time.Hour, time.Now()))
	})
}

func TestCutoffsOfManyTenantsAtOneTimeNeedOneCommit(t *testing.T) {
	s := newExpiryStore(t)
	recordCutoffs := func(now time.Time) {
		for index := range 10 {
			requireNoError(t, s.RecordCutoff(t.Context(), fmt.Sprint("acme", index), time.Duration(30*day), now))
		}
	}
	recordCutoffs(time.Now().Add(-time.Minute))
	initialVersion := s.GetVersion()
	recordCutoffs(time.Now())
	checkEqual(t, initialVersion+1, s.GetVersion())
}

func TestExpiryTimeOfClocksThatWereAheadRejectsNoNewEntry(t *testing.T) {
	s := newExpiryStore(t)
	requireNoError(t, s.RecordCutoff(t.Context(), "acme", time.Duration(30*day), time.Now().AddDate(1, 0, 0)))
	requireNoError(t, setAcmeRetention(s.Store, time.Duration(90*day)))
	if cutoff := time.Unix(0, s.ListFloors("acme").GetTimeRange().Max); time.Since(cutoff) < time.Duration(29*day) {
		t.Errorf("the floor is %s, expected about 30 days ago", cutoff)
	}
}

func TestLongerRetentionAwaitsTheFinalizationAndImportsEarlierExpiries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newExpiryStore(t)
		s.isFinalized = false
		cutoff := s.expireEntries(t, time.Hour)
		unset := func(Overrides) (Overrides, error) { return Overrides{}, nil }
		requireError(t, s.UpdateOverrides(t.Context(), "acme", false, unset), status.Unimplemented, "finalize-upgrade")
		requireNoError(t, s.applyFile([]byte("limits: {retention: 90d}")))
		retention, err := s.ReadRetention(t.Context(), "third")
		requireNoError(t, err)
		checkEqual(t, []time.Duration{time.Duration(90 * day), time.Duration(30 * day)},
			[]time.Duration{retention, s.GetLimits("third").Retention})
		stored := s.content.Load().root.Value
		checkEqual(t, []int{formatVersion, 0}, []int{stored.Format, int(stored.ExpiryTime)})

		s.isFinalized = true
		requireNoError(t, s.recordFile(t.Context()))
		checkEqual(t, time.Duration(90*day), s.GetLimits("third").Retention)
		requireNoError(t, setAcmeRetention(s.Store, 2*time.Hour))
		checkFloors(t, s.Registry, cutoff)
	})
}

func TestExpiryThatAnEarlierReleaseHasHandledBecomesNoFloor(t *testing.T) {
	for _, edit := range []func(*transaction){
		func(t *transaction) { t.root.Value.MinExpiryVersion = t.root.Version + 1 },
		func(t *transaction) { t.resetCutoffs("acme") },
	} {
		s := newExpiryStore(t)
		s.isFinalized = false
		s.expireEntries(t, time.Hour)
		requireNoError(t, s.update(t.Context(), func(t *transaction) error { edit(t); return nil }))
		s.isFinalized = true
		requireNoError(t, setAcmeRetention(s.Store, 2*time.Hour))
		checkFloors(t, s.Registry)
	}
}

func TestHoldOfThePreviousReleaseStopsExpiriesUntilTheFinalization(t *testing.T) {
	s := newExpiryStore(t)
	s.isFinalized = false
	requireNoError(t, s.update(t.Context(), func(t *transaction) error {
		t.root.Value.ExpiryHold = tenantList{Version: 1, Tenant: "first,acme"}
		return nil
	}))
	retention := time.Duration(30 * day)
	requireError(t, s.RecordCutoff(t.Context(), "acme", retention, time.Now()), status.Unavailable, "previous release")
	requireNoError(t, s.RecordCutoff(t.Context(), "other", retention, time.Now()))
	s.isFinalized = true
	requireNoError(t, s.RecordCutoff(t.Context(), "acme", retention, time.Now()))
}

func TestResetOfTheCutoffsNeedsAConfirmationAndOutlastsARepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newExpiryStore(t)
		cutoff := s.expireEntries(t, time.Hour)
		earlierCtx := WithBaseVersion(t.Context(), s.GetVersion())
		requireNoError(t, setAcmeRetention(s.Store, 2*time.Hour))
		requireError(t, s.ResetCutoffs(t.Context(), "acme", false), status.Conflict, "--confirm")
		requireError(t, s.ResetCutoffs(earlierCtx, "acme", true), status.PreconditionFailed, "retention")
		checkFloors(t, s.Registry, cutoff)
		requireNoError(t, s.ResetCutoffs(t.Context(), "acme", true))
		checkFloors(t, s.Registry)
		s.runCopier(t)
		checkFloors(t, s.repairLostPage(t))
	})
}

func TestRepairRestoresTheCutoffOfALostPage(t *testing.T) {
	for _, isLengthened := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newExpiryStore(t)
			cutoff := s.expireEntries(t, time.Hour)
			if isLengthened {
				s.expireEntries(t, 2*time.Hour) // Its record replaces the first one in the manifest.
				s.runCopier(t)
			}
			checkFloors(t, s.repairLostPage(t), cutoff)
		})
	}
}

func TestLimitOnFloorsRefusesOnlyNewStreamRetentions(t *testing.T) {
	committer, store := newTestCommitter(t, buckettest.NewMemory())
	requireNoError(t, store.update(t.Context(), func(t *transaction) error {
		for index := range maxFloorCount {
			floor := newExpiryDeletion(time.Now().UnixNano(), 0)
			floor.Query = fmt.Sprintf(`{app="%d"}`, index)
			t.editExpiryState("acme", func(state *expiryState) { state.addFloors(floor) })
		}
		return nil
	}))
	rules, err := ParseAssignments([]string{"retention_stream=" + testRules})
	requireNoError(t, err)
	requireError(t, committer.MergeOverrides(t.Context(), Sections{"acme": rules}, true), status.Conflict, "limit is 512")
	requireNoError(t, committer.MergeOverrides(t.Context(), Sections{"acme": {Retention: 90 * day}}, true))
}

func TestLongerRetentionOfAnExistingTenantNeedsAConfirmationBeforeTheFinalization(t *testing.T) {
	s := newExpiryStore(t)
	s.isFinalized = false
	committer := NewCommitter(CommitterConfig{
		Registry: s.Registry, ConfirmChanges: func(context.Context) error { return nil },
		HasData: func(_ context.Context, tenant string) (bool, error) { return tenant == "acme", nil },
		Forward: func(context.Context, []byte) ([]byte, error) { return nil, ErrNotForwarded },
	})
	longer := Overrides{Retention: 90 * day}
	requireError(t, committer.MergeOverrides(t.Context(), Sections{"acme": longer}, false), status.Unimplemented, "version 3")
	requireNoError(t, committer.MergeOverrides(t.Context(), Sections{"new": longer}, false))
	requireNoError(t, committer.MergeOverrides(t.Context(), Sections{"acme": longer}, true))
	requireNoError(t, s.applyFile([]byte("limits: {retention: 90d}")))
	requireError(t, s.ApplyRetentions(t.Context(), false), status.Unimplemented, "--confirm")
	requireNoError(t, s.ApplyRetentions(t.Context(), true))
	requireNoError(t, setAcmeRetention(s.Store, time.Hour))
	requireNoError(t, s.DeleteTenant(t.Context(), "acme", time.Now(), true))
}
