package tenant

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/model"
)

func TestTenantDeletionPublishesIfOnlyTheManifestHasRemovals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newExpiryStore(t)
		for _, hasRemovals := range []bool{false, true} {
			var isPublished bool
			s.StoredEntries.MayHaveRemovals = func(context.Context, string) bool { return hasRemovals }
			s.StoredEntries.Publish = func(context.Context) error {
				isPublished = true
				return nil
			}
			s.PublishBeforeTenantDeletion(t.Context(), "acme", time.Now)
			checkEqual(t, hasRemovals, isPublished)
		}
	})
}

// A publication that follows the deletion then omits only the entries that the earlier request selects.
func TestTenantDeletionKeepsTheReplacedRequestsUntilItIsProcessed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, ctx := newExpiryStore(t), t.Context()
		listQueriesAppliedBefore := func(end time.Time) (queries []string) {
			reader := NewRegistry(s.bucket)
			requireNoError(t, reader.Refresh(ctx))
			for _, deletion := range reader.GetLifecycle("acme").ListIrrevocableDeletionsWithTimes() {
				if !deletion.IsRetention && deletion.Created < end.UnixMicro() {
					queries = append(queries, deletion.Query)
				}
			}
			return queries
		}
		processRequests := func(now time.Time) {
			started, err := s.StartErasure(ctx, now)
			requireNoError(t, errors.Join(err, s.FinishErasure(ctx, started)))
		}
		const query = `{app="shop"}`
		_, err := s.AddDeleteRequest(ctx, "acme", model.Deletion{Query: query}, time.Now())
		requireNoError(t, err)
		now := time.Now().Add(2 * defaultCancelPeriod)
		processRequests(now)
		for range 2 {
			requireNoError(t, s.DeleteTenant(ctx, "acme", now, true))
			checkEqual(t, []string{query}, listQueriesAppliedBefore(now))
		}
		processRequests(now)
		checkEqual(t, []string{model.AllStreamsQuery}, listQueriesAppliedBefore(now))
	})
}

func TestRemovalsAreRecordedBeforeARequestBecomesIrrevocable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, ctx := newExpiryStore(t), t.Context()
		var purgeTimes, expected []int64
		s.StoredEntries.Publish = func(context.Context) error { return nil }
		s.StoredEntries.RecordRemovals = func(ctx context.Context, _ string, readPurgeTime func(context.Context) (int64, error)) error {
			purgeTime, err := readPurgeTime(ctx)
			purgeTimes = append(purgeTimes, purgeTime)
			return errors.Join(err, errors.New("injected failure"))
		}
		created := time.Now()
		// The second request is from a node whose clock is behind.
		for index, query := range []string{`{app="shop"}`, `{app="test"}`} {
			_, err := s.AddDeleteRequest(ctx, "acme", model.Deletion{Query: query}, created.Add(-time.Duration(index)*time.Second))
			requireNoError(t, err)
			started, err := s.StartErasure(ctx, created.Add(2*defaultCancelPeriod))
			requireNoError(t, err)
			checkEqual(t, index+1, len(started.Tenants["acme"].ListIrrevocableDeletions()))
			expected = append(expected, created.UnixMicro()-1+int64(index))
		}
		time.Sleep(time.Hour)
		s.PublishBeforeTenantDeletion(ctx, "acme", time.Now)
		checkEqual(t, append(expected, time.Now().UnixMicro()-1), purgeTimes)
	})
}
