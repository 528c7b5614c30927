package catalog

import (
	"reflect"
	"testing"
	"time"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/bucket/document"
	"ringlog/internal/model"
	"ringlog/internal/require"
)

func TestUnknownExpiryOfAnEarlierRootEndsAtItsConversion(t *testing.T) {
	writeTime, commitTime := time.Unix(1000, 0), time.Unix(2000, 0)
	for _, hasCommit := range []bool{false, true} {
		memory, now := buckettest.NewMemory(), writeTime
		store := newTestStore(memory, PageLimits{})
		memory.Now = func() time.Time { return now }
		store.environment.Now = memory.Now
		data, err := document.NewCBORCodec[rootVersion3](rootFormat3).Encode(rootVersion3{}, 6)
		require.NoError(t, err)
		require.NoError(t, memory.Put(t.Context(), ManifestKey(testTenant), data))
		if hasCommit {
			now = commitTime
			replaceObjects(t, store)
		}
		expected := map[string][]model.Expiry{testTenant: {model.NewUnknownExpiry(now.Add(time.Second).UnixMicro())}}
		for range 2 {
			actual, err := store.ReadExpiries(t.Context(), []string{"new", testTenant})
			now = now.Add(time.Hour)
			if err != nil || !reflect.DeepEqual(actual, expected) {
				t.Fatalf("with hasCommit %t, the expiries are %v with the error %v; expected %v", hasCommit, actual, err, expected)
			}
		}
	}
}

func TestLaterCommitLowersACutoffOnlyAfterAChangeOfTheSettingsOrTheClock(t *testing.T) {
	for _, testCase := range []struct {
		settingsVersion         uint64
		seconds, expectedCutoff int64
	}{{1, 1001, 200}, {2, 1001, 100}, {1, 999, 100}} {
		var r root
		addExpiry := func(cutoff int64, settingsVersion uint64, seconds int64) {
			change := Change{Remove: make([]Object, 1), Expired: model.Deletions{{Query: model.AllStreamsQuery, TimeRange: model.TimeRange{Max: cutoff}}}}
			change.Remove[0].Section.TimeRange.Max = cutoff
			r.addExpiries(change, settingsVersion, time.Unix(seconds, 0))
		}
		addExpiry(200, 1, 1000)
		addExpiry(100, testCase.settingsVersion, testCase.seconds)
		if len(r.Expiries) != 1 || r.Expiries[0].Deletion.TimeRange.Max != testCase.expectedCutoff {
			t.Errorf("%+v: the expiries are %+v", testCase, r.Expiries)
		}
	}
}
