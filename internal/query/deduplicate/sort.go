package deduplicate

import (
	"slices"

	"ringlog/internal/radixsort"
	"ringlog/internal/storage/probe"
)

// sortByFingerprint returns elements in the order of probe.CompareFingerprints. A cell has millions, of which few share
// a timestamp.
func sortByFingerprint[Element any](elements []Element, getFingerprint func(Element) probe.Fingerprint) []Element {
	timestamps := make([]int64, len(elements))
	for index, element := range elements {
		timestamps[index] = getFingerprint(element).Timestamp
	}
	sorted := make([]Element, len(elements))
	for position, index := range radixsort.SortIndexes(timestamps) {
		sorted[position] = elements[index]
	}
	for from, to := 0, 1; from < len(sorted); from, to = to, to+1 {
		for to < len(sorted) && getFingerprint(sorted[to]).Timestamp == getFingerprint(sorted[from]).Timestamp {
			to++
		}
		if to > from+1 {
			slices.SortFunc(sorted[from:to], func(a, b Element) int {
				return probe.CompareFingerprints(getFingerprint(a), getFingerprint(b))
			})
		}
	}
	return sorted
}
