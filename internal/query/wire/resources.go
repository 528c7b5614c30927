package wire

import (
	"time"

	"github.com/dustin/go-humanize"

	"ringlog/internal/memory"
	"ringlog/internal/sched"
	"ringlog/internal/status"
)

// GetSlotRequest returns the request for a CPU slot that is charged as h says.
func (h Header) GetSlotRequest() sched.Request {
	request := sched.Request{Class: sched.Search, Tenant: h.Tenant, Priority: h.Priority}
	if h.IsHeavy {
		request.Class = sched.Scan
	} else if h.IsNarrow {
		request.Class = sched.Narrow
	}
	return request
}

// maxSearchSlack exceeds the time from the start of a search's largest task to its Priority. A heavy query adds its timeout to that.
const maxSearchSlack = 20 * time.Second

// IsOfHeavyQuery is IsHeavy, but also holds in the first second of a heavy query, in which its tasks get the CPU as searches.
func (h Header) IsOfHeavyQuery(now time.Time) bool {
	return h.IsHeavy || h.Priority > now.Add(maxSearchSlack).UnixNano()
}

// GetMaxResultBytes returns the limit on the result of a query.
func GetMaxResultBytes(manager *memory.Manager) int64 { return manager.GetMaxBytes(memory.LogResult) }

// CheckResultSize returns the error of a query whose result, or a task's part of it, can never fit in the memory of manager.
func CheckResultSize(manager *memory.Manager, size int64) error {
	if maxBytes := GetMaxResultBytes(manager); size > maxBytes {
		return status.Errorf(status.InvalidArgument,
			"the result needs more than %s of memory; narrow the query, lower its limit, or raise the node's memory limit",
			humanize.IBytes(uint64(maxBytes)))
	}
	return nil
}
