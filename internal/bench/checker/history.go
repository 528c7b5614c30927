// Package checker records the pushes of a workload and their outcomes, and checks the answers of searches against
// that record.
//
// An answer is correct if it has, exactly once, every selected line that was acknowledged before the search began;
// at most once, any other selected line that was sent and not refused; nothing else; and each stream in timestamp
// order. This covers the promises P1, P2 and P3. The record takes about 150 bytes per push, since lines are
// regenerated from it.
package checker

import (
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"ringlog/internal/bench/workload"
)

// Mark is a point in a History: the number of pushes that had been acknowledged.
type Mark int

type record struct {
	workload.Push
	// acknowledgedAt is the first Mark that includes the push, or 0 if it is not acknowledged.
	acknowledgedAt Mark
	isRefused      bool
}

func (r record) isAcknowledgedBy(mark Mark) bool {
	return r.acknowledgedAt != 0 && r.acknowledgedAt <= mark
}

// IncidentTenant is the tenant whose pushes one generator can learn from the others; see History.GetEvents.
const IncidentTenant = 0

// State is what is known about a push.
type State int

// A push is first Sent, and then at most one of the others.
const (
	// Sent must be recorded before the first attempt. From then on the lines may appear in answers.
	Sent State = iota
	// Acknowledged makes the lines mandatory for every later Mark.
	Acknowledged
	// Refused forbids the lines in every answer. It means that every attempt was answered with 429.
	Refused
)

// Event is a change of the state of a push.
type Event struct {
	Push  workload.Push
	State State
}

// History is the record of one generator's pushes, and of those that it has learned from others. It is safe for
// concurrent use.
type History struct {
	workload *workload.Workload
	// mark is the length of acknowledged. It is read inside a timed search, which a long check must not delay.
	mark atomic.Int64

	mutex        sync.RWMutex
	byID         map[workload.LineID]*record // by the ID of the first line
	byTenant     []timeline
	acknowledged []*record        // in the order of acknowledgement
	pending      map[*record]bool // neither acknowledged nor refused
	events       []Event          // of IncidentTenant, except in generator 0
	eventCounts  map[slotKey]*[workload.EventCount]int32
}

// NewHistory returns an empty History for the pushes of load.
func NewHistory(load *workload.Workload) *History {
	return &History{workload: load, byID: map[workload.LineID]*record{}, byTenant: make([]timeline, load.TenantCount),
		pending: map[*record]bool{}, eventCounts: map[slotKey]*[workload.EventCount]int32{}}
}

// RecordEvent records that push has reached state.
func (h *History) RecordEvent(push workload.Push, state State) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if push.Tenant == IncidentTenant && h.workload.GeneratorIndex > 0 {
		h.events = append(h.events, Event{push, state})
	}
	changed := h.byID[push.GetFirstLineID()]
	delete(h.pending, changed)
	switch state {
	case Sent:
		changed = &record{Push: push}
		h.byID[push.GetFirstLineID()] = changed
		h.pending[changed] = true
		h.byTenant[push.Tenant].addRecord(changed)
		h.addEventCounts(push, 1)
	case Acknowledged:
		h.acknowledged = append(h.acknowledged, changed)
		changed.acknowledgedAt = Mark(len(h.acknowledged))
		h.mark.Store(int64(changed.acknowledgedAt))
	case Refused:
		changed.isRefused = true
		h.addEventCounts(push, -1)
	}
}

// GetEvents returns the events of IncidentTenant from offset on, for generator 0 to record. Do not modify them.
func (h *History) GetEvents(offset int) []Event {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.events[min(offset, len(h.events)):]
}

// ListPendingPushes returns the pushes of this generator that are neither acknowledged nor refused.
func (h *History) ListPendingPushes() (pushes []workload.Push) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	for pending := range h.pending {
		if h.isOwn(pending.Push) {
			pushes = append(pushes, pending.Push)
		}
	}
	return pushes
}

func (h *History) isOwn(push workload.Push) bool {
	return push.GeneratorIndex == h.workload.GeneratorIndex
}

// GetMark returns the current Mark. Call it before a search is sent.
func (h *History) GetMark() Mark { return Mark(h.mark.Load()) }

// GetAcknowledgedPush returns the push at index in the order of acknowledgement. index must be less than a Mark.
func (h *History) GetAcknowledgedPush(index int) workload.Push {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.acknowledged[index].Push
}

// GetPushTimestamps returns the timestamps of this generator's pushes of tenant, in ascending order.
func (h *History) GetPushTimestamps(tenant int) (timestamps []int64) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	for _, record := range h.byTenant[tenant].filterRecords(func(r *record) bool { return h.isOwn(r.Push) }) {
		timestamps = append(timestamps, record.Timestamp)
	}
	slices.Sort(timestamps)
	return timestamps
}

func (h *History) getRecord(id workload.LineID) (record, bool) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	if found := h.byID[id.GetFirstOfPush()]; found != nil {
		return *found, true
	}
	return record{}, false
}

// findSeconds returns at least the pushes in the tenant and time range of search. It requires h.mutex.
func (h *History) findSeconds(search *Search) timeline {
	return h.byTenant[search.Tenant].selectSeconds(search.Start, search.End+h.workload.GetPushSpan())
}

// maySelectPush returns false only if the check of search covers no line of push.
func (h *History) maySelectPush(search *Search, push workload.Push) bool {
	isOtherService := search.IsSingleService && push.HotStreamCount > 0 && search.Service >= workload.HotServiceCount
	isInRange := push.Timestamp > search.Start && push.Timestamp <= search.End+h.workload.GetPushSpan()
	return push.Tenant == search.Tenant && isInRange && !isOtherService && (search.CoversAllGenerators || h.isOwn(push)) &&
		search.Filter.MayMatchPush(push)
}

// selectLines yields the lines of push that the check of search covers.
func (h *History) selectLines(search *Search, push workload.Push) iter.Seq[workload.Line] {
	return func(yield func(workload.Line) bool) {
		if !h.maySelectPush(search, push) {
			return
		}
		for line := range h.workload.GetMatchingLines(push, search.Filter) {
			if search.selectsLine(line) && !yield(line) {
				return
			}
		}
	}
}

// DrawLines yields the lines that search selects of a random push in its range, if that push is acknowledged.
func (h *History) DrawLines(search Search) iter.Seq[workload.Line] {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	if seconds := h.findSeconds(&search); len(seconds) > 0 {
		records := seconds[rand.IntN(len(seconds))].records
		if drawn := records[rand.IntN(len(records))]; drawn.acknowledgedAt != 0 {
			return h.selectLines(&search, drawn.Push)
		}
	}
	return func(func(workload.Line) bool) {}
}

// copyRecords returns the pushes that may have stored a line that the check of search covers.
func (h *History) copyRecords(search *Search) (copies []record) {
	h.mutex.RLock()
	seconds := slices.Clone(h.findSeconds(search))
	h.mutex.RUnlock()
	// A Push is immutable, so this long scan does not delay the recording of pushes.
	records := seconds.filterRecords(func(r *record) bool { return h.maySelectPush(search, r.Push) })
	copies = make([]record, 0, len(records))
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	for _, record := range records {
		if !record.isRefused {
			copies = append(copies, *record)
		}
	}
	return copies
}
