package publish

import (
	"slices"
	"testing"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/storage/merge"
)

func TestBacklogDelaysNeitherTheOldestOfferNorRecords(t *testing.T) {
	var queue roundQueue
	for _, sectionCount := range []int{2, 0, 2, 2, 2} {
		queue.offers = append(queue.offers, &queuedOffer{Offer: Offer{Objects: make([]model.Level0Object, sectionCount)}})
	}
	for maxSections, expected := range map[int][]int{1: {0, 1}, 4: {0, 1, 4}, 8: {0, 1, 2, 3, 4}} {
		var actual []int
		for _, offer := range queue.selectOffers(maxSections, time.Time{}) {
			actual = append(actual, slices.Index(queue.offers, offer))
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("a round of %d sections takes the offers %v, expected %v", maxSections, actual, expected)
		}
	}
}

func TestSectionsGetOnlyTheCapacityThatRecordsLeave(t *testing.T) {
	for name, test := range map[string]struct {
		recordBytes int64
		wait        time.Duration
		expedited   []model.ID
		expected    []int
	}{
		"spare capacity":        {recordBytes: 10, expected: []int{0, 4, 5}},
		"no spare capacity":     {recordBytes: 30, expected: []int{5}},
		"expedited":             {recordBytes: 30, expedited: []model.ID{{Sequence: 1}, {Sequence: 2}}, expected: []int{1, 2, 5}},
		"long wait":             {recordBytes: 30, wait: maxSectionWait, expected: []int{0, 5}},
		"only recent sections":  {expected: []int{0, 1, 2, 3, 4}},
		"only earlier sections": {wait: maxRecordWait, expected: []int{0, 3, 4}},
	} {
		queue := roundQueue{capacityBytes: 25}
		for sequence := range uint64(5) {
			queue.offers = append(queue.offers, &queuedOffer{Offer: Offer{Objects: []model.Level0Object{{ID: model.ID{Sequence: sequence}}}}, rawBytes: 10})
		}
		if test.recordBytes > 0 {
			queue.offers = append(queue.offers, &queuedOffer{Offer: Offer{Records: make([]merge.OfferedRecord, 1)}, rawBytes: test.recordBytes})
		}
		queue.markUrgentOffers(catalog.Level0Set{0: model.NewIDSet(test.expedited...)})
		var actual []int
		for _, offer := range queue.selectOffers(merge.MaxInputs, time.Time{}.Add(test.wait)) {
			actual = append(actual, slices.Index(queue.offers, offer))
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the round takes the offers %v, expected %v", name, actual, test.expected)
		}
	}
}
