package deduplicate

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/require"
)

func newRandomRouter(random *rand.Rand, entryCount, objectCount int) (r *ProbeRouter, objects []plan.Source) {
	drawKey := func() []byte {
		key := fmt.Appendf(nil, "%d%c%d", random.IntN(5), model.KeySeparator, random.IntN(9))
		return key[:len(key)-random.IntN(8)/7]
	}
	r = &ProbeRouter{}
	for range 30 {
		r.keys = append(r.keys, drawKey())
	}
	slices.SortFunc(r.keys, bytes.Compare)
	r.keys = slices.CompactFunc(r.keys, bytes.Equal)
	for index := range entryCount {
		r.entries = append(r.entries, probedEntry{timestamp: int64(index / 2), stream: uint32(random.IntN(len(r.keys)))})
	}
	for range objectCount {
		start, bounds := random.Int64N(int64(entryCount))/2, [][]byte{drawKey(), drawKey()}
		slices.SortFunc(bounds, bytes.Compare)
		object := &catalog.Object{MinKey: bounds[0], MaxKey: bounds[1]}
		object.Section.TimeRange = model.TimeRange{Min: start, Max: start + random.Int64N(int64(entryCount))/4}
		objects = append(objects, plan.Source{Section: &snapshot.Section{Object: object}})
	}
	return r, objects
}

func TestRouterSelectsTheEntriesWithinAnyObject(t *testing.T) {
	for seed := range uint64(200) {
		r, objects := newRandomRouter(rand.New(rand.NewPCG(seed, 1)), 100, int(seed%8))
		var expected []int
		isOverlapped := map[*catalog.Object]bool{}
		for index, entry := range r.entries {
			for _, source := range objects {
				object, key := source.Section.Object, r.keys[entry.stream]
				hasKey := bytes.Compare(object.MinKey, key) <= 0 && bytes.Compare(key, object.MaxKey) <= 0 || bytes.Equal(key, getServicePrefix(object.MinKey))
				if hasKey && object.Section.TimeRange.Contains(entry.timestamp) {
					expected, isOverlapped[object] = append(expected, index), true
				}
			}
		}
		require.Equal(t, slices.Compact(expected), slices.Collect(r.selectIndexes(objects)))
		for _, source := range objects {
			require.Equal(t, isOverlapped[source.Section.Object], r.OverlapsObject(source.Section.Object))
		}
	}
}

func BenchmarkSelectEntriesOfOverlappingObjects(b *testing.B) {
	r, objects := newRandomRouter(rand.New(rand.NewPCG(1, 1)), 1_000_000, 5000)
	for b.Loop() {
		r.SelectEntries(objects)
	}
}
