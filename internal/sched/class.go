package sched

import "time"

// Class is a kind of work.
type Class uint8

// The classes. Among classes that have had the same share, the earlier one is served first.
const (
	// Push is the decoding and encoding of pushes within their tenants' baselines. A slot that has computed for maxPushTime continues
	// as HeavyPush.
	Push Class = iota
	// HeavyPush is that of all other pushes. Its weight is to those of Flush and Round about as the cost of accepting a line is to that
	// of publishing it.
	HeavyPush
	// Flush merges records into level-0 objects.
	Flush
	// Round is the slices of a large tenant. Each delayed slice makes all searches of the tenant more costly.
	Round
	// Narrow is the work of searches for a few new lines, and the short steps of all queries, such as a listing. In class Search,
	// it would wait behind seconds of its tenant's tasks on a full node. A slot that has computed for maxNarrowTime continues as Search.
	Narrow
	// Search is query work that a user waits for. A slot that has computed for maxSearchTime continues as Scan. Its weight is
	// far below that of Round: a line costs a search a hundred times as much until it is encoded, so searches that delay the
	// encoding sustain their own overload.
	Search
	// Backlog continues a slot of class Search with Request.ScansBacklog that has computed for maxBacklogSearchTime. It is the only
	// class that leaves slots idle. Encoding mostly waits for other nodes, so its weight does not protect it from searches that
	// saturate all of them, and the cost of those searches grows with each delay of the encoding.
	Backlog
	// Publish is all other publishing.
	Publish
	// Scan is the work of heavy queries.
	Scan
	// Compaction merges and verifies tenant objects.
	Compaction
	classCount
)

// classTable gives the relative shares of the classes that have work.
var classTable = [classCount]struct {
	name   string
	weight float64
	// burst is the time for which a class that has used less than its share precedes the classes that have used theirs. Pushes,
	// and then searches, therefore have strict priority unless they would starve the rest. The lead of pushes over searches is
	// 50 to 100 ms, because each phase of a search may wait that long.
	burst time.Duration
}{
	Push:       {"push", 800, 2500 * time.Millisecond},
	HeavyPush:  {"heavy_push", 100, 350 * time.Millisecond},
	Flush:      {"flush", 65, 0},
	Round:      {"round", 65, 0},
	Narrow:     {"narrow", 15, 45 * time.Millisecond},
	Search:     {"search", 20, 60 * time.Millisecond},
	Backlog:    {"backlog", 10, 0},
	Publish:    {"publish", 14, 0},
	Scan:       {"scan", 5, 0},
	Compaction: {"compaction", 6, 0},
}

// getVirtualTime converts the slot time of c to the unit in which classes are compared.
func (c Class) getVirtualTime(slotTime time.Duration) float64 {
	return slotTime.Seconds() / classTable[c].weight
}

// backlogSlotDivisor gives the part of the slots that one tenant may hold in class Backlog.
const backlogSlotDivisor = 4

// getMaxTenantSlots returns the number of holders that one tenant may have in class c, on a node with slotCount slots.
func (c Class) getMaxTenantSlots(slotCount int) int {
	if c == Backlog {
		return max(slotCount/backlogSlotDivisor, 1)
	}
	return slotCount
}

func (c Class) String() string { return classTable[c].name }
