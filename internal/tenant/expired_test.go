package tenant

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/model"
	"ringlog/internal/status"
)

// expiryStore is a Store whose tenant "acme" has a retention of one hour, and a manifest with expiries.
type expiryStore struct {
	*Store
	expiries []model.Expiry
	// interceptRead runs after the read of expiries, and gives the ExpiryReader its error.
	interceptRead func() error
}

const lengtheningTime = 5000

func newExpiryStore(t *testing.T) *expiryStore {
	s := &expiryStore{Store: newTestStore(t, buckettest.NewMemory(), ""), interceptRead: func() error { return nil }}
	s.getTime = func() time.Time { return time.UnixMicro(lengtheningTime) }
	s.StoredEntries = newEmptyStoredEntries()
	s.readExpiries = func(_ context.Context, _ []string, isSelected func(string) bool) (map[string][]model.Expiry, error) {
		checkEqual(t, []bool{true, false}, []bool{isSelected("acme"), isSelected("other")})
		expiries := map[string][]model.Expiry{"acme": s.expiries}
		return expiries, s.interceptRead()
	}
	requireNoError(t, s.Start(t.Context(), AuthToken))
	requireNoError(t, setAcmeRetention(s.Store, time.Hour))
	return s
}

func newEmptyStoredEntries() StoredEntries {
	return StoredEntries{
		Publish: func(context.Context) error { return nil },
		FindHarmlessCutoff: func(_ context.Context, _ string, deletion model.Deletion) (int64, error) {
			return deletion.TimeRange.Max, nil
		},
	}
}

func newExpiryDeletion(cutoff, arrivalEnd int64) model.Deletion {
	return model.Deletion{Query: model.AllStreamsQuery, TimeRange: model.TimeRange{Min: math.MinInt64, Max: cutoff}, ArrivalEnd: arrivalEnd}
}

func (s *expiryStore) recordExpiry(deletion model.Deletion) {
	s.expiries = []model.Expiry{{Deletion: deletion, SettingsVersion: s.GetVersion()}}
}

// lengthenAndCheck adds an hour to the retention, and checks the deletions that another node then reads.
func (s *expiryStore) lengthenAndCheck(t *testing.T, expected ...model.Deletion) {
	t.Helper()
	requireNoError(t, setAcmeRetention(s.Store, s.GetLimits("acme").Retention+time.Hour))
	reader := NewRegistry(s.bucket)
	requireNoError(t, reader.Refresh(t.Context()))
	checkEqual(t, model.Deletions(expected), reader.GetDeletions("acme", time.Now))
}

func TestExpiryBecomesADeletionOnlyOnce(t *testing.T) {
	s := newExpiryStore(t)
	s.lengthenAndCheck(t)
	first := newExpiryDeletion(100, 1000)
	s.recordExpiry(first)
	s.lengthenAndCheck(t, first)
	s.lengthenAndCheck(t, first)
	s.recordExpiry(newExpiryDeletion(50, 900)) // The clocks have gone back.
	s.lengthenAndCheck(t, first, newExpiryDeletion(50, 1001))
	last := newExpiryDeletion(100, 2000)
	s.recordExpiry(last)
	s.lengthenAndCheck(t, last)
	stream := newExpiryDeletion(200, 3000)
	stream.Query = `{app="a"}`
	s.recordExpiry(stream)
	stream.ArrivalEnd = lengtheningTime
	s.lengthenAndCheck(t, last, stream)
	checkEqual(t, []string{"acme"}, s.ListSweptTenants())
}

func TestDeletionOfAnExpirySelectsNoStoredEntry(t *testing.T) {
	injected := errors.New("injected fault")
	for name, testCase := range map[string]struct {
		publicationErr, searchErr error
		expected                  model.Deletions
	}{
		"stored":            {expected: model.Deletions{newExpiryDeletion(49, 1000)}},
		"publication fails": {publicationErr: injected}, "search fails": {searchErr: injected},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, isPublished := newExpiryStore(t), false
				s.StoredEntries.Publish = func(context.Context) error {
					isPublished = true
					return testCase.publicationErr
				}
				s.StoredEntries.FindHarmlessCutoff = func(context.Context, string, model.Deletion) (int64, error) {
					checkEqual(t, true, isPublished)
					return 49, testCase.searchErr
				}
				s.recordExpiry(newExpiryDeletion(100, 1000))
				s.lengthenAndCheck(t, testCase.expected...)
				s.StoredEntries = newEmptyStoredEntries()
				s.lengthenAndCheck(t, testCase.expected...)
			})
		})
	}
}

func TestLongerRetentionRetriesThePublicationDuringACatchUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, expected, catchUpEnd := newExpiryStore(t), newExpiryDeletion(100, 1000), time.Now().Add(expiryCheckTimeout/2)
		s.StoredEntries.Publish = func(context.Context) error {
			if time.Now().Before(catchUpEnd) {
				return errors.New("the replicas are catching up")
			}
			return nil
		}
		s.recordExpiry(expected)
		s.lengthenAndCheck(t, expected)
	})
}

// Lines that were imported after a longer retention which missed the expiry are not exempt from it.
func TestExpiryThatALongerRetentionMissedIsIgnored(t *testing.T) {
	for name, miss := range map[string]func(*expiryStore){
		"the manifest is damaged": func(s *expiryStore) { s.expiries = nil },
		"no manifest is read":     func(s *expiryStore) { s.readExpiries = nil },
	} {
		t.Run(name, func(t *testing.T) {
			s := newExpiryStore(t)
			s.recordExpiry(newExpiryDeletion(100, 1000))
			expiries, readExpiries := s.expiries, s.readExpiries
			miss(s)
			s.lengthenAndCheck(t)
			s.expiries, s.readExpiries = expiries, readExpiries
			s.lengthenAndCheck(t)
		})
	}
}

func TestExpiryHoldStopsExpiriesUntilItIsAbandoned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, injected := newExpiryStore(t), errors.New("injected fault")
		other := startStore(t, s.bucket, "")
		isAllowed := func(tenant string) bool {
			_, err := other.ReadRetention(t.Context(), tenant)
			return err == nil
		}
		s.interceptRead = func() error {
			checkEqual(t, []bool{false, true}, []bool{isAllowed("acme"), isAllowed("other")})
			return injected
		}
		checkEqual(t, true, errors.Is(setAcmeRetention(s.Store, 2*time.Hour), injected))
		checkEqual(t, time.Hour, s.GetLimits("acme").Retention)
		time.Sleep(expiryHoldTimeout + time.Minute)
		checkEqual(t, true, isAllowed("acme"))
	})
}

func TestExpiryAfterTheRemovalOfAHoldIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, late := newExpiryStore(t), newExpiryDeletion(100, 1000)
		startStore(t, s.bucket, "")
		s.interceptRead = func() error {
			if s.expiries == nil {
				time.Sleep(expiryHoldTimeout + time.Minute)
				requireNoError(t, s.Refresh(t.Context()))
				s.recordExpiry(late)
			}
			return nil
		}
		s.lengthenAndCheck(t, late)
	})
}

func TestDeletionThatPrecedesALateCopyOutlastsALongerRetention(t *testing.T) {
	s, recorded := newExpiryStore(t), newExpiryDeletion(100, 1000)
	s.recordExpiry(recorded)
	s.readExpiries = newAcmeExpiryReader(s.expiries...)
	requireNoError(t, s.HideLateCopies(t.Context(), []string{"acme"}))
	version := s.GetVersion()
	s.StoredEntries.FindHarmlessCutoff = func(context.Context, string, model.Deletion) (int64, error) { return 49, nil }
	requireNoError(t, s.HideLateCopies(t.Context(), []string{"acme"}))
	checkEqual(t, version, s.GetVersion())
	s.lengthenAndCheck(t, recorded)
}

// The range of the expiry may have imports that are not exempt from its deletion.
func TestLateCopyAddsNoDeletionAfterAConcurrentLongerRetention(t *testing.T) {
	s := newExpiryStore(t)
	s.recordExpiry(newExpiryDeletion(100, 1000))
	s.readExpiries = newAcmeExpiryReader(s.expiries...)
	s.StoredEntries.Publish = func(context.Context) error { return setAcmeRetention(newTestStore(t, s.bucket, ""), 2*time.Hour) }
	requireNoError(t, s.HideLateCopies(t.Context(), []string{"acme"}))
	checkEqual(t, 0, len(s.GetExpiryDeletions("acme")))
}

// A repair restores the ArrivalEnd of the manifest, and the identity of a resent import depends on it.
func TestLongerRetentionKeepsTheArrivalEndOfADeletionForLateCopies(t *testing.T) {
	for _, cutoffs := range [][2]int64{{100, 100}, {49, 100}} {
		s, searchCount := newExpiryStore(t), 0
		s.recordExpiry(newExpiryDeletion(100, 1000))
		s.readExpiries = newAcmeExpiryReader(s.expiries...)
		s.StoredEntries.FindHarmlessCutoff = func(context.Context, string, model.Deletion) (int64, error) {
			searchCount++
			return cutoffs[searchCount-1], nil
		}
		requireNoError(t, s.HideLateCopies(t.Context(), []string{"acme"}))
		s.lengthenAndCheck(t, newExpiryDeletion(100, 1000))
	}
}

// fillDeletions stores maxExpiryDeletions deletions, and returns them with a further one.
func (s *expiryStore) fillDeletions(t *testing.T) model.Deletions {
	t.Helper()
	deletions := model.Deletions{newExpiryDeletion(100, lengtheningTime)}
	for index := range maxExpiryDeletions {
		deletion := newExpiryDeletion(100, int64(lengtheningTime+1+index))
		deletion.Query = fmt.Sprintf(`{app="%d"}`, index)
		deletions = append(deletions, deletion)
	}
	for _, deletion := range deletions[:maxExpiryDeletions] {
		s.expiries = append(s.expiries, model.Expiry{Deletion: deletion, SettingsVersion: s.GetVersion()})
	}
	s.lengthenAndCheck(t, deletions[:maxExpiryDeletions]...)
	return deletions
}

func TestLimitOnDeletionsRemovesNoneWithStoredEntries(t *testing.T) {
	s, hasStoredEntries := newExpiryStore(t), map[string]bool{}
	s.StoredEntries.FindHarmlessCutoff = func(_ context.Context, _ string, deletion model.Deletion) (int64, error) {
		if hasStoredEntries[deletion.Query] {
			return 0, nil
		}
		return deletion.TimeRange.Max, nil
	}
	expected := s.fillDeletions(t)[:maxExpiryDeletions]
	// addDeletion lengthens the retention after an expiry of query, and expects the removal of the elements at removedIndexes.
	addDeletion := func(query string, now time.Time, removedIndexes ...int) {
		t.Helper()
		s.getTime = func() time.Time { return now }
		added := newExpiryDeletion(100, max(now.UnixMicro(), expected.GetLastArrivalEnd()+1))
		added.Query = query
		for _, index := range slices.Backward(removedIndexes) {
			expected = slices.Delete(expected, index, index+1)
		}
		expected = append(expected, added)
		s.recordExpiry(added)
		s.lengthenAndCheck(t, expected...)
	}
	withinRetention, afterRetention := time.UnixMicro(lengtheningTime), time.UnixMicro(lengtheningTime).Add(24*time.Hour)

	// No later deletion of all streams hides the late copies yet.
	addDeletion(`{new="1"}`, afterRetention)
	addDeletion(model.AllStreamsQuery, withinRetention, 0)
	// A push into any range may be in progress until the retention has passed it.
	addDeletion(`{new="2"}`, withinRetention)

	hasStoredEntries[expected[0].Query] = true
	addDeletion(`{new="3"}`, afterRetention, 1, 2, 3)

	for _, deletion := range expected {
		hasStoredEntries[deletion.Query] = true
	}
	addDeletion(`{new="4"}`, afterRetention)
}

func TestRepairAtTheLimitOnDeletionsOmitsNone(t *testing.T) {
	s := newExpiryStore(t)
	deletions := s.fillDeletions(t)
	s.recordExpiry(deletions[maxExpiryDeletions])
	requireNoError(t, s.update(t.Context(), func(t *transaction) error {
		t.addUncheckedDeletions("acme", s.expiries, deletions[maxExpiryDeletions:])
		return nil
	}))
	requireNoError(t, s.finishUncheckedDeletions(t.Context()))
	checkEqual(t, len(deletions), len(s.GetDeletions("acme", time.Now)))
}

func TestLimitOnDeletionsRefusesOnlyNewStreamRetentions(t *testing.T) {
	s := newExpiryStore(t)
	rules, err := ParseAssignments([]string{"retention_stream=" + testRules})
	requireNoError(t, err)
	committer := NewCommitter(newTestCommitterConfig(s.Registry))
	setOverrides := func(overrides Overrides, retention time.Duration) error {
		overrides.Retention = Duration(retention)
		return committer.MergeOverrides(t.Context(), Sections{"acme": overrides}, true)
	}
	deletions := s.fillDeletions(t)
	requireError(t, setOverrides(rules, time.Hour), status.Conflict, "retention_stream")
	checkEqual(t, pendingFence{}, s.content.Load().root.Value.ExpiryHold)

	s.getTime = func() time.Time { return time.UnixMicro(lengtheningTime).Add(365 * 24 * time.Hour) }
	requireNoError(t, setOverrides(rules, time.Hour))

	s.getTime = func() time.Time { return time.UnixMicro(lengtheningTime) }
	requireNoError(t, setOverrides(rules, 2*time.Hour))
	requireNoError(t, setAcmeRetention(s.Store, 2*time.Hour))
	checkEqual(t, deletions[:maxExpiryDeletions], s.GetExpiryDeletions("acme"))
}
