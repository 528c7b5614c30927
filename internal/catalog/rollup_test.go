package catalog

import (
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/model"
	"ringlog/internal/require"
)

func TestListingUsesTheHighestRollups(t *testing.T) {
	const objectCount = 64
	for name, tested := range map[string]struct {
		modifyFirst                                               func(*Object)
		failsCommitReads                                          bool
		expectedCommitReads, expectedRollups, expectedObjectCount int
	}{
		"all sealed":             {func(*Object) {}, false, 16, 4, 0},
		"unsealed object":        {func(o *Object) { o.IsSealed, o.Section.TimeRange.Max = false, model.AllTime.Max }, false, 12, 3 + 4, 0},
		"old unsealed object":    {func(o *Object) { o.IsSealed = false }, false, 16, 4, 0},
		"object without roll-up": {func(o *Object) { o.Rollup = nil }, false, 12, 3 + 3, 4},
		"unreadable leaves":      {func(*Object) {}, true, 16, 16, 0},
	} {
		memory := buckettest.NewMemory()
		var commitReadCount atomic.Int64
		memory.SetHook(func(_ context.Context, operation bucket.Operation, _ string, apply func() error) error {
			if operation == bucket.OperationReadRange {
				commitReadCount.Add(1)
				if tested.failsCommitReads {
					return errors.New("injected")
				}
			}
			return apply()
		})
		store := newTestStore(memory, PageLimits{RootObjects: 4, LeafObjects: 4, Children: 4})
		transaction := beginTransaction(t, store)
		objects := make([]Object, objectCount)
		for index := range objects {
			objects[index] = newSyntheticObject(index)
			objects[index].ID = transaction.NewObject().ID
			require.NoError(t, objects[index].SetRollup(Rollup{Services: []string{strconv.Itoa(index)}}))
		}
		tested.modifyFirst(&objects[0])
		_, err := transaction.Commit(t.Context(), Change{Add: objects})
		require.NoError(t, err)
		memory.SetHook(nil)

		var rollupCount, serviceCount, listedCount int
		resolvePages := func(rollup *Rollup, _ model.TimeRange) bool {
			if isObject := len(rollup.Services) == 1; isObject {
				return false
			}
			rollupCount++
			serviceCount += len(rollup.Services)
			return true
		}
		err = beginTransaction(t, store).VisitUnresolvedObjects(t.Context(), model.AllTime, resolvePages, func(*Object) bool {
			listedCount++
			return true
		})
		require.NoError(t, err)
		actual := [...]int{int(commitReadCount.Load()), rollupCount, listedCount, serviceCount + listedCount}
		if expected := [...]int{tested.expectedCommitReads, tested.expectedRollups, tested.expectedObjectCount, objectCount}; actual != expected {
			t.Errorf("%s: commit reads, roll-ups, listed objects and covered objects are %v; expected %v", name, actual, expected)
		}
	}
}
