package logs

import (
	"cmp"
	"math"
	"slices"

	"ringlog/internal/query/plan"
)

// arrivalPosition orders entries by their last arrival. Copies with one last arrival have one position.
type arrivalPosition struct {
	_                  struct{} `cbor:",toarray"`
	Arrival, Timestamp int64
	Position           uint32
	Identity           uint64
}

// getPushStart returns the least position with arrival.
func getPushStart(arrival int64) arrivalPosition {
	return arrivalPosition{Arrival: arrival, Timestamp: math.MinInt64}
}

func compareArrivalPositions(a, b arrivalPosition) int {
	return cmp.Or(cmp.Compare(a.Arrival, b.Arrival), cmp.Compare(a.Timestamp, b.Timestamp),
		cmp.Compare(a.Position, b.Position), cmp.Compare(a.Identity, b.Identity))
}

// SourcedEntry is the copy of an entry in one source.
type SourcedEntry struct {
	StoredEntry
	// Identity is the result of HashIdentity.
	Identity uint64
	Source   *plan.Source
	// IsRejected means that the query rejects this copy, but would keep an earlier one with the level of an earlier release.
	IsRejected bool
	// sourceIndex replaces Source on a worker.
	sourceIndex int
}

func newSourcedEntry(entry StoredEntry) SourcedEntry {
	return SourcedEntry{StoredEntry: entry, Identity: entry.HashIdentity()}
}

func (e *SourcedEntry) getPosition() arrivalPosition {
	return arrivalPosition{Arrival: e.GetLastArrival(), Timestamp: e.Timestamp, Position: e.Position, Identity: e.Identity}
}

// getSize excludes the key, which entries share.
func (e *SourcedEntry) getSize() int64 {
	return int64(len(e.Line) + len(e.Metadata) + candidateOverheadBytes)
}

// ArrivalPage holds all entries of some sources between two positions.
type ArrivalPage struct {
	// Entries is ordered by last arrival and then by timestamp. Copies with one last arrival are adjacent.
	Entries []SourcedEntry
	// from is inclusive, and end is exclusive.
	from, end arrivalPosition
	// maxBytes, if positive, is the size from which compact lowers end.
	maxBytes, size int64
	// countedKeys holds the address of each key that size includes.
	countedKeys map[*byte]bool
}

// HasWholePush reports whether no other page can have entries with the last arrival.
func (p *ArrivalPage) HasWholePush(arrival int64) bool {
	return compareArrivalPositions(p.from, getPushStart(arrival)) <= 0 && arrival < p.end.Arrival
}

func (p *ArrivalPage) admits(entry *SourcedEntry) bool {
	position := entry.getPosition()
	return compareArrivalPositions(p.from, position) <= 0 && compareArrivalPositions(position, p.end) < 0
}

func (p *ArrivalPage) addEntry(entry SourcedEntry) {
	p.Entries = append(p.Entries, entry)
	p.countEntry(&entry)
	if p.maxBytes > 0 && p.size > 2*p.maxBytes {
		p.compact()
	}
}

func (p *ArrivalPage) countEntry(entry *SourcedEntry) {
	if p.countedKeys == nil {
		p.countedKeys = map[*byte]bool{}
	}
	p.size += entry.getSize()
	if key := &entry.Key[0]; !p.countedKeys[key] {
		p.countedKeys[key] = true
		p.size += int64(len(entry.Key))
	}
}

// compact sorts the entries, and keeps those before end. It first lowers end to the size limit: to the start of a push,
// unless the first one exceeds the limit.
func (p *ArrivalPage) compact() {
	slices.SortFunc(p.Entries, func(a, b SourcedEntry) int { return compareArrivalPositions(a.getPosition(), b.getPosition()) })
	p.size, p.countedKeys = 0, nil
	for index := range p.Entries {
		entry := &p.Entries[index]
		if !p.admits(entry) {
			break
		}
		if first := p.Entries[0].getPosition(); p.maxBytes > 0 && p.size >= p.maxBytes && entry.getPosition() != first {
			if p.end = entry.getPosition(); p.end.Arrival > first.Arrival {
				p.end = getPushStart(p.end.Arrival)
			}
			break
		}
		p.countEntry(entry)
	}
	p.Entries = slices.DeleteFunc(p.Entries, func(entry SourcedEntry) bool { return !p.admits(&entry) })
}
