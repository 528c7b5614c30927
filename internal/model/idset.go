package model

import (
	"iter"
	"slices"
	"sort"
)

// IDRange holds the IDs of Writer with From <= Sequence < To.
type IDRange struct {
	_        struct{} `cbor:",toarray"`
	Writer   Incarnation
	From, To uint64
}

func (r IDRange) first() ID { return ID{r.Writer, r.From} }
func (r IDRange) end() ID   { return ID{r.Writer, r.To} }

// precedes reports whether every ID of r is less than every ID of other.
func (r *IDRange) precedes(other *IDRange) bool {
	order := compareWriters(&r.Writer, &other.Writer)
	return order < 0 || order == 0 && r.To <= other.From
}

// IDSet is a set of IDs, as sorted, non-empty ranges that neither overlap nor touch. The zero value is empty. Only
// Add modifies a set; the other operations return a set that shares no memory with their operands.
type IDSet []IDRange

// NewIDSet returns the set of ids.
func NewIDSet(ids ...ID) IDSet {
	var set IDSet
	for _, id := range ids {
		set.Add(id)
	}
	return set
}

// Contains reports whether id is in s.
func (s IDSet) Contains(id ID) bool {
	index := sort.Search(len(s), func(i int) bool { return CompareIDs(s[i].end(), id) > 0 })
	return index < len(s) && CompareIDs(s[index].first(), id) <= 0
}

// Add inserts id.
func (s *IDSet) Add(id ID) {
	set := *s
	index := sort.Search(len(set), func(i int) bool { return CompareIDs(set[i].end(), id) >= 0 })
	next := ID{id.Writer, id.Sequence + 1}
	switch {
	case index == len(set) || CompareIDs(set[index].first(), next) > 0:
		*s = slices.Insert(set, index, IDRange{Writer: id.Writer, From: id.Sequence, To: next.Sequence})
	case set[index].From == next.Sequence:
		set[index].From = id.Sequence
	case set[index].To == id.Sequence:
		set[index].To = next.Sequence
		if index+1 < len(set) && set[index+1].first() == next {
			set[index].To = set[index+1].To
			*s = slices.Delete(set, index+1, index+2)
		}
	}
}

// Union returns the IDs that are in s or in other.
func (s IDSet) Union(other IDSet) IDSet {
	var result IDSet
	for len(s) > 0 || len(other) > 0 {
		if len(s) == 0 || len(other) > 0 && CompareIDs(other[0].first(), s[0].first()) < 0 {
			s, other = other, s
		}
		if last := len(result) - 1; last >= 0 && CompareIDs(s[0].first(), result[last].end()) <= 0 {
			result[last].To = max(result[last].To, s[0].To)
		} else {
			result = append(result, s[0])
		}
		s = s[1:]
	}
	return result
}

// Subtract returns the IDs that are in s and not in other.
func (s IDSet) Subtract(other IDSet) IDSet {
	var result IDSet
	for position, remainder := range s {
		for len(other) > 0 && other[0].precedes(&remainder) {
			other = other[1:]
		}
		for index := range other {
			removed := &other[index]
			if removed.From >= remainder.To || removed.Writer != remainder.Writer {
				break
			}
			if removed.From > remainder.From {
				result = append(result, IDRange{Writer: remainder.Writer, From: remainder.From, To: removed.From})
			}
			remainder.From = removed.To
		}
		if remainder.From < remainder.To {
			if result == nil {
				result = make(IDSet, 0, len(s)-position)
			}
			result = append(result, remainder)
		}
	}
	return result
}

// Intersect returns the IDs that are in both s and other.
func (s IDSet) Intersect(other IDSet) IDSet { return s.Subtract(s.Subtract(other)) }

// Len returns the number of IDs.
func (s IDSet) Len() int {
	count := 0
	for _, idRange := range s {
		count += int(idRange.To - idRange.From)
	}
	return count
}

// All yields the IDs in CompareIDs order.
func (s IDSet) All() iter.Seq[ID] {
	return func(yield func(ID) bool) {
		for _, idRange := range s {
			for sequence := idRange.From; sequence < idRange.To; sequence++ {
				if !yield(ID{idRange.Writer, sequence}) {
					return
				}
			}
		}
	}
}
