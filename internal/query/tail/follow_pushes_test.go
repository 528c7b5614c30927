package tail

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"ringlog/internal/model"
)

func TestPushLogAddsAPageLikeEachOfItsPushes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	actual, expected := pushLog{maxCount: 64}, pushLog{maxCount: 64}
	for pageIndex := range 2000 {
		page := make([]loggedPush, random.IntN(100))
		for index := range page {
			page[index] = loggedPush{
				arrival: int64(pageIndex) + random.Int64N(30), digest: random.Uint64N(2), partition: model.PartitionID(random.IntN(2)), readID: random.Uint32(),
				isUnflushed: random.IntN(2) == 0, passedRange: []model.TimeRange{model.EmptyTimeRange, newPointRange(int64(pageIndex))}[random.IntN(2)],
			}
		}
		if pageIndex%2 == 0 {
			slices.SortFunc(page, func(x, y loggedPush) int { return cmp.Compare(x.arrival, y.arrival) })
		}
		actual.addPushes(page...)
		for _, added := range page {
			found, end := expected.findLocked(newPointRange(added.arrival))
			isEqual := func(logged loggedPush) bool {
				return logged.digest == added.digest && logged.partition == added.partition
			}
			if added.passedRange.IsEmpty() && slices.ContainsFunc(found, isEqual) {
				continue
			}
			if expected.pushes = slices.Insert(expected.pushes, end, added); len(expected.pushes) >= expected.maxCount {
				expected.evictLocked(expected.pushes[expected.maxCount/8].arrival)
			}
		}
		if !slices.Equal(expected.pushes, actual.pushes) || !maps.Equal(expected.evictedDigests, actual.evictedDigests) ||
			expected.firstCompleteArrival != actual.firstCompleteArrival || expected.evictedRange != actual.evictedRange {
			t.Fatalf("after page %d, the log has %+v; expected %+v", pageIndex, actual.pushes, expected.pushes)
		}
	}
}

func TestPushLogNeverTakesAnEvictedPushForANewOne(t *testing.T) {
	log := pushLog{maxCount: maxLoggedPushes}
	for arrival := range int64(2 * maxLoggedPushes) {
		log.addPushes(loggedPush{arrival: arrival, digest: 1})
	}
	if len(log.pushes) > maxLoggedPushes || log.isComplete(0) || log.hasRead(0, 0, 1) || !log.isComplete(2*maxLoggedPushes) {
		t.Errorf("the log has %d pushes, complete from arrival %d", len(log.pushes), log.firstCompleteArrival)
	}
}
