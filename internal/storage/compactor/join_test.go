package compactor

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/slowtest"
	"ringlog/internal/storage/merge"
)

// newServicesRecord returns a record with entryCount lines of each of services, which is sorted.
func (f *fixture) newServicesRecord(entryCount int, services ...string) record {
	runs := make([]model.Run, len(services))
	for index, service := range services {
		runs[index].Key = model.AppendStreamKey(nil, model.Labels{{Name: model.ServiceNameLabel, Value: service}})
		for offset := range int64(entryCount) {
			line := fmt.Appendf(nil, "request %016x completed%1000s", f.random.Uint64(), "")
			runs[index].Entries = append(runs[index].Entries,
				model.Entry{Timestamp: time.Now().UnixNano() - 1e9 + offset, Line: line})
		}
	}
	return record{largeTenant, block.AppendRecord(nil, runs)}
}

func TestJoinCombinesSmallBlocksIntoObjectsByService(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(time.Minute)
		f.flusher.budget.ObjectBytes = 32 << 20
		const sliceCount, entryCount = 6, 980
		for range sliceCount {
			f.publishInSlices(f.newServicesRecord(entryCount, "a", "b", "c", "d"))
		}
		f.flusher.budget.JoinedObjectBytes = f.listObjects(largeTenant)[0].Size * sliceCount / 2
		time.Sleep(4 * time.Hour)
		requireNoError(t, f.flusher.Maintain(t.Context()))
		joined, blockCount := f.listObjects(largeTenant), 0
		slices.SortFunc(joined, func(a, b catalog.Object) int { return bytes.Compare(a.MinKey, b.MinKey) })
		for index, object := range joined {
			blockCount += len(require.Value(block.ReadBlockList(object.Section,
				merge.NewBucketReader(t.Context(), f.bucket, object.Key()))))
			if !object.IsJoined || !object.IsSealed || index > 0 && object.Overlaps(&joined[index-1]) {
				t.Errorf("object %d is %+v, expected a joined one with services of its own", index, object)
			}
		}
		require.Equal(t, [2]int{2, 4}, [2]int{len(joined), blockCount})
		f.requireKinds(4*sliceCount*entryCount, 0, 0)
	})
}

func TestBackgroundPassChecksTheLevel0EntriesOfATenantWithSlicesAndRewritesNoSlice(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(time.Hour)
		f.flusher.budget.ObjectBytes = 32 << 20
		resent := f.newServicesRecord(10, "a")
		requireNoError(t, f.publishSlice(resent, f.newServicesRecord(2500, "b")))
		slice := f.listObjects(largeTenant)[0]
		f.publishRecords(resent, f.newServicesRecord(5, "c"))
		f.publishRecords(f.newServicesRecord(1, "c"))
		for _, expected := range [][]int64{{2510, 0, 16}, {2516, 0, 0}} {
			time.Sleep(15 * time.Minute)
			requireNoError(t, f.flusher.Maintain(t.Context()))
			f.requireKinds(expected...)
		}
		objects := f.listObjects(largeTenant)
		require.Equal(t, true, slices.ContainsFunc(objects, func(object catalog.Object) bool { return object.ID == slice.ID }))
	})
}
