package tenant

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/model"
)

func TestRepetitionOfARecentCancellationNeedsAVersionFromItsClient(t *testing.T) {
	store := newTestStore(t, buckettest.NewMemory(), "")
	requireNoError(t, store.CancelDeleteRequest(t.Context(), "acme", addOpenEndedRequest(t, store, 0), requestTime, false))
	requireNoError(t, store.update(t.Context(), func(t *transaction) error {
		for index := range maxRecordedChanges + 1 {
			t.recordChange("acme", strconv.Itoa(index), canceledSettingPrefix+strconv.Itoa(index))
		}
		return nil
	}))
	isRefused := func(tenant, query string, start int64, delay time.Duration) bool {
		now := requestTime.Add(delay)
		deletion := model.Deletion{Query: query, TimeRange: model.TimeRange{Min: start, Max: now.UnixNano()}}
		_, err := store.AddDeleteRequest(WithoutClientVersion(t.Context()), tenant, deletion, now)
		if !errors.Is(err, ErrRecentlyCanceled) {
			requireNoError(t, err)
		}
		return err != nil
	}
	checkEqual(t, []bool{true, true, false, false, false, false}, []bool{
		isRefused("acme", `{a="1"}`, 0, -time.Second), isRefused("acme", `{a="1"}`, 0, cancellationGuardPeriod-time.Second),
		isRefused("acme", `{a="1"}`, 1, 0), isRefused("acme", `{a="2"}`, 0, 0), isRefused("other", `{a="1"}`, 0, 0),
		isRefused("acme", `{a="1"}`, 0, cancellationGuardPeriod+time.Second),
	})
}

func TestCancellationsOfOneTenantEvictNoGuardOfAnother(t *testing.T) {
	store, otherTenant := newTestStore(t, buckettest.NewMemory(), ""), ""
	for index := 0; otherTenant == "" || getPageIndex(otherTenant) != getPageIndex("acme"); index++ {
		otherTenant = strconv.Itoa(index)
	}
	newRequest := func(index int) DeleteRequest { return DeleteRequest{End: int64(index), Created: requestTime} }
	addGuards := func(tenant string, count int, now time.Time) (pageGuardCount int) {
		requireNoError(t, store.update(t.Context(), func(t *transaction) error {
			for index := range count {
				t.addCancellationGuards(tenant, newRequest(index), now)
			}
			return nil
		}))
		return len(store.content.Load().pages[getPageIndex(tenant)].Changes.Versions)
	}
	addGuards("acme", 1, requestTime)
	checkEqual(t, maxCancellationGuards, addGuards(otherTenant, maxCancellationGuards+1, requestTime))
	err := store.content.Load().checkNotRecentlyCanceled(WithoutClientVersion(t.Context()), "acme", newRequest(0))
	checkEqual(t, true, errors.Is(err, ErrRecentlyCanceled))
	checkEqual(t, 1, addGuards("acme", 1, requestTime.Add(cancellationGuardPeriod+time.Second)))
}
