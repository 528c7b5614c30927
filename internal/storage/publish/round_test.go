package publish

import (
	"slices"
	"testing"

	"ringlog/internal/model"
)

func TestBacklogDelaysNeitherTheOldestOfferNorRecords(t *testing.T) {
	var queue roundQueue
	for _, sectionCount := range []int{2, 0, 2, 2, 2} {
		queue.offers = append(queue.offers, &queuedOffer{Offer: Offer{Objects: make([]model.Level0Object, sectionCount)}})
	}
	for maxSections, expected := range map[int][]int{1: {0, 1}, 4: {0, 1, 4}, 8: {0, 1, 2, 3, 4}} {
		var actual []int
		for _, offer := range queue.selectOffers(maxSections) {
			actual = append(actual, slices.Index(queue.offers, offer))
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("a round of %d sections takes the offers %v, expected %v", maxSections, actual, expected)
		}
	}
}
