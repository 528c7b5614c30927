package checker

import (
	"maps"
	"slices"
	"time"

	"ringlog/internal/bench/workload"
)

// CountResolution is the length of the time slots by which the lines of IncidentTenant are counted. A count of one
// service whose intervals end at multiples of it is checked in time that does not depend on the number of lines.
const CountResolution = 100 * time.Millisecond

// slotKey identifies the lines of service with slot*CountResolution < timestamp <= (slot+1)*CountResolution.
type slotKey struct {
	slot    int64
	service uint32
}

func getSlot(timestamp int64) int64 { return (timestamp - 1) / int64(CountResolution) }

// addEventCounts adds delta to the count of each line of push. It requires h.mutex.
func (h *History) addEventCounts(push workload.Push, delta int32) {
	if push.Tenant != IncidentTenant {
		return
	}
	for line := range h.workload.GetLines(push) {
		key := slotKey{getSlot(line.Timestamp), line.Service}
		counts := h.eventCounts[key]
		if counts == nil {
			counts = new([workload.EventCount]int32)
			h.eventCounts[key] = counts
		}
		counts[line.GetEventIndex()] += delta
	}
}

func (s *Search) canUseEventCounts() bool {
	return s.CoversAllGenerators && s.IsSingleService && s.GroupBy != workload.PodLabel && s.Filter.DependsOnlyOnEvent() &&
		s.Step%CountResolution == 0 && s.Start%int64(CountResolution) == 1
}

// sumEventCounts counts all sent lines as acknowledged, and then subtracts the few pushes that were not by mark.
func (h *History) sumEventCounts(expected *expectedCounts, mark Mark) {
	// This loop must not hold the lock: a history that it delays has older marks, which lengthen the next such loop.
	for _, unacknowledged := range h.addSentCounts(expected, mark) {
		for line := range h.selectLines(expected.search, unacknowledged.Push) {
			expected.addBounds(h.getGroup(expected.search, line), line.Timestamp, countBounds{acknowledged: -1})
		}
	}
}

// addSentCounts returns the counted pushes that were not acknowledged by mark.
func (h *History) addSentCounts(expected *expectedCounts, mark Mark) []*record {
	search := expected.search
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	for start := search.Start; start < search.End; start += int64(CountResolution) {
		counts := h.eventCounts[slotKey{getSlot(start), search.Service}]
		if counts == nil {
			continue
		}
		for eventIndex, count := range counts {
			if count == 0 {
				continue
			}
			if line := h.workload.GetPrototype(search.Service, eventIndex); search.Filter.Matches(line) {
				expected.addBounds(h.getGroup(search, line), start, countBounds{count, count})
			}
		}
	}
	return slices.AppendSeq(slices.Clone(h.acknowledged[mark:]), maps.Keys(h.pending))
}
