package checker

import (
	"cmp"
	"slices"
	"time"
)

// timeline holds the pushes of one tenant by the second of their timestamp. A late push is only appended to its second, so
// recording takes constant time, and a reader needs the lock only to copy the slice headers.
type timeline []timelineSecond

type timelineSecond struct {
	second  int64
	records []*record
}

func (t timeline) findSecond(timestamp int64) (index int, isFound bool) {
	return slices.BinarySearchFunc(t, timestamp/int64(time.Second), func(element timelineSecond, second int64) int {
		return cmp.Compare(element.second, second)
	})
}

func (t *timeline) addRecord(added *record) {
	index, isFound := t.findSecond(added.Timestamp)
	if !isFound {
		*t = slices.Insert(*t, index, timelineSecond{second: added.Timestamp / int64(time.Second)})
	}
	(*t)[index].records = append((*t)[index].records, added)
}

// selectSeconds returns the part of t that holds all pushes with timestamps from start to end.
func (t timeline) selectSeconds(start, end int64) timeline {
	firstIndex, _ := t.findSecond(start)
	endIndex, _ := t.findSecond(end + int64(time.Second))
	return t[firstIndex:max(firstIndex, endIndex)]
}

// filterRecords returns the records for which isSelected is true.
func (t timeline) filterRecords(isSelected func(*record) bool) (selected []*record) {
	for _, element := range t {
		for _, candidate := range element.records {
			if isSelected(candidate) {
				selected = append(selected, candidate)
			}
		}
	}
	return selected
}
