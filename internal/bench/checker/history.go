// Package checker records the pushes of a workload and their outcomes, and checks the answers of searches against
// that record.
//
// An answer is correct if it has, exactly once, every selected line that was acknowledged before the search began;
// at most once, any other selected line that was sent and not refused; nothing else; and each stream in timestamp
// order. This covers the promises P1, P2 and P3. The record takes about 150 bytes per push, since lines are
// regenerated from it.
package checker

import (
	"slices"
	"sort"
	"sync"

	"ringlog/internal/bench/workload"
	"ringlog/internal/model"
)

// Mark is a point in a History: the number of pushes that had been acknowledged.
type Mark int

type record struct {
	workload.Push
	// acknowledgedAt is the first Mark that includes the push, or 0 if it is not acknowledged.
	acknowledgedAt Mark
	isRefused      bool
	// levelCounts counts the lines of service 0, so that the frequent incident histogram need not visit each line.
	levelCounts [model.LevelCount]int32
}

func (r record) isAcknowledgedBy(mark Mark) bool {
	return r.acknowledgedAt != 0 && r.acknowledgedAt <= mark
}

// History is the record of one generator's pushes. It is safe for concurrent use.
type History struct {
	workload *workload.Workload

	mutex        sync.RWMutex
	byIndex      map[int]*record
	byTenant     [][]*record // each in timestamp order
	acknowledged []*record   // in the order of acknowledgement
}

// NewHistory returns an empty History for the pushes of load.
func NewHistory(load *workload.Workload) *History {
	return &History{workload: load, byIndex: map[int]*record{}, byTenant: make([][]*record, load.TenantCount)}
}

// RecordSent must be called before push is first sent. From then on its lines may appear in answers.
func (h *History) RecordSent(push workload.Push) {
	added := &record{Push: push}
	for line := range h.workload.GetLines(push) {
		if line.Service == 0 {
			added.levelCounts[line.GetLevel()]++
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.byIndex[push.Index] = added
	records := h.byTenant[push.Tenant]
	h.byTenant[push.Tenant] = slices.Insert(records, findFirstAfter(records, push.Timestamp), added)
}

// RecordAcknowledged makes the lines of push mandatory for every later Mark.
func (h *History) RecordAcknowledged(push workload.Push) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.acknowledged = append(h.acknowledged, h.byIndex[push.Index])
	h.byIndex[push.Index].acknowledgedAt = Mark(len(h.acknowledged))
}

// RecordRefused forbids the lines of push in every answer. Call it only if every attempt was answered with 429.
func (h *History) RecordRefused(push workload.Push) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.byIndex[push.Index].isRefused = true
}

// GetMark returns the current Mark. Call it before a search is sent.
func (h *History) GetMark() Mark {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return Mark(len(h.acknowledged))
}

// GetAcknowledgedPush returns the push at index in the order of acknowledgement. index must be less than a Mark.
func (h *History) GetAcknowledgedPush(index int) workload.Push {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.acknowledged[index].Push
}

// GetPushTimestamps returns the timestamps of the pushes of tenant, in ascending order.
func (h *History) GetPushTimestamps(tenant int) []int64 {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	timestamps := make([]int64, len(h.byTenant[tenant]))
	for index, record := range h.byTenant[tenant] {
		timestamps[index] = record.Timestamp
	}
	return timestamps
}

func (h *History) getRecord(pushIndex int) (record, bool) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	if found := h.byIndex[pushIndex]; found != nil {
		return *found, true
	}
	return record{}, false
}

// copyRecords returns the pushes that may have stored a line in the tenant and time range of search.
func (h *History) copyRecords(search *Search) []record {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	records := h.byTenant[search.Tenant]
	records = records[findFirstAfter(records, search.Start):]
	records = records[:findFirstAfter(records, search.End+h.workload.GetPushSpan())]
	copies := make([]record, 0, len(records))
	for _, record := range records {
		if !record.isRefused {
			copies = append(copies, *record)
		}
	}
	return copies
}

func findFirstAfter(records []*record, timestamp int64) int {
	return sort.Search(len(records), func(index int) bool { return records[index].Timestamp > timestamp })
}
