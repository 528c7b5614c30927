package deduplicate

import (
	"cmp"

	"ringlog/internal/storage/probe"
)

// ListDuplicates returns, for each source of lists, the copies that it must not count if it has them. baseCopies has what the probes
// of the base have found, and overlayCopies the entries with shared fingerprints, each with the index of its Source in lists. Both
// have one element for each task.
func ListDuplicates(lists []*FingerprintList, baseCopies, overlayCopies [][]Copy) [][]Copy {
	duplicates := make([][]Copy, countSources(lists))
	addBaseCopies(duplicates, lists, baseCopies)
	// firstCopies holds the copy of each entry that precedes the others seen so far.
	firstCopies := map[probe.Digest]*Copy{}
	for _, batch := range overlayCopies {
		for index := range batch {
			later := &batch[index]
			first := firstCopies[later.Digest]
			if first == nil || cmp.Or(cmp.Compare(later.Arrival, first.Arrival), cmp.Compare(later.Position, first.Position)) < 0 {
				firstCopies[later.Digest] = later
				later = first
			}
			if later != nil {
				duplicates[later.Source] = append(duplicates[later.Source], *later)
			}
		}
	}
	return duplicates
}

// addBaseCopies adds each entry that the probe found to the duplicates of all sources that have its fingerprint.
func addBaseCopies(duplicates [][]Copy, lists []*FingerprintList, baseCopies [][]Copy) {
	type match struct {
		copies []Copy
		// nextSource is the first source that does not have copies in its duplicates yet.
		nextSource int
	}
	matches := map[probe.Fingerprint]*match{}
	for _, batch := range baseCopies {
		for _, found := range batch {
			matched := matches[found.GetFingerprint()]
			if matched == nil {
				matched = &match{}
				matches[found.GetFingerprint()] = matched
			}
			found.Source = BaseSource
			matched.copies = append(matched.copies, found)
		}
	}
	if len(matches) == 0 {
		return
	}
	filter := make(repeatFilter, len(matches))
	for fingerprint := range matches {
		index, mask := filter.locate(fingerprint)
		filter[index].seen |= mask
	}
	for source, fingerprint := range ListFingerprints(lists...) {
		if index, mask := filter.locate(fingerprint); filter[index].seen&mask != mask {
			continue
		}
		if matched := matches[fingerprint]; matched != nil && matched.nextSource <= source {
			duplicates[source] = append(duplicates[source], matched.copies...)
			matched.nextSource = source + 1
		}
	}
}
