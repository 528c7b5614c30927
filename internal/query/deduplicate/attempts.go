package deduplicate

import (
	"cmp"
	"slices"

	"ringlog/internal/model"
)

// SourcePart is a PushPart on the coordinator.
type SourcePart struct {
	PushPart
	// SourceIndex is an index in the sources of the cell, or BaseSource.
	SourceIndex int
}

// ListOrigins returns, in ascending order, the origins that at least minCount of parts have.
func ListOrigins(parts []SourcePart, minCount int) (selected []uint64) {
	origins := make([]uint64, len(parts))
	for index := range parts {
		origins[index] = parts[index].Origin
	}
	slices.Sort(origins)
	for index := minCount - 1; index < len(origins); index++ {
		if origins[index] == origins[index+1-minCount] {
			selected = append(selected, origins[index])
		}
	}
	return slices.Compact(selected)
}

// SelectCountedParts appends to counted, by their sources, the parts of the overlay that count. It returns the origins for
// which parts cannot tell, in ascending order. It overwrites parts.
func SelectCountedParts(parts []SourcePart, counted [][]PushPart) (unequalOrigins []uint64) {
	slices.SortFunc(parts, func(a, b SourcePart) int {
		return cmp.Or(cmp.Compare(a.Origin, b.Origin), cmp.Compare(a.Arrival, b.Arrival), cmp.Compare(a.MinPosition, b.MinPosition), cmp.Compare(a.SourceIndex, b.SourceIndex))
	})
	for len(parts) > 0 {
		origin := parts[0].Origin
		count := countLeadingParts(parts, func(part *SourcePart) bool { return part.Origin == origin })
		attempt := selectAttempt(parts[:count])
		if attempt == nil {
			unequalOrigins = append(unequalOrigins, origin)
		}
		for _, part := range attempt {
			if part.SourceIndex != BaseSource {
				counted[part.SourceIndex] = append(counted[part.SourceIndex], part.PushPart)
			}
		}
		parts = parts[count:]
	}
	return unequalOrigins
}

func countLeadingParts(parts []SourcePart, isMatch func(*SourcePart) bool) (count int) {
	for count < len(parts) && isMatch(&parts[count]) {
		count++
	}
	return count
}

// selectAttempt takes the sorted parts of one origin. It returns disjoint parts that have all their entries and include those of
// the base, or nil if the attempts differ. Without a base, they are the earliest attempt.
//
// The records of an attempt divide its positions, so parts with one arrival and disjoint positions share no entry. Different
// pushes can have one arrival and an origin up to model.LevelCount, which is no content hash.
func selectAttempt(parts []SourcePart) (selected []SourcePart) {
	var selectedSum model.IdentitySum
	hasBase := false
	for len(parts) > 0 {
		count := countLeadingParts(parts, func(part *SourcePart) bool { return part.Arrival == parts[0].Arrival })
		// A record may have been flushed twice.
		attempt := slices.CompactFunc(parts[:count], func(a, b SourcePart) bool {
			return a.MinPosition == b.MinPosition && a.MaxPosition == b.MaxPosition && a.Sum == b.Sum
		})
		var sum model.IdentitySum
		for index, part := range attempt {
			if index > 0 && (part.Origin <= uint64(model.LevelCount) || part.MinPosition <= attempt[index-1].MaxPosition) {
				return nil
			}
			sum.Add(part.Sum)
		}
		isInBase := slices.ContainsFunc(attempt, func(part SourcePart) bool { return part.SourceIndex == BaseSource })
		if selected != nil && sum != selectedSum || isInBase && hasBase {
			return nil
		}
		if selected == nil || isInBase {
			selected, selectedSum, hasBase = attempt, sum, isInBase
		}
		parts = parts[count:]
	}
	return selected
}
