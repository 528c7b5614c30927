package client

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// tailPosition is where a new connection resumes. The server sends every entry that arrived since then, so the position
// remembers those that were delivered, which are those of about the last minute.
type tailPosition struct {
	// start is the time at which the server opened the first connection, in Unix microseconds.
	start int64
	// arrival is the server's last position, or 0 until the earlier entries of the request are complete.
	arrival   int64
	delivered []deliveredEntry
	// resent counts, by hash, the delivered entries that the current connection has yet to send again. resentTimes counts
	// them by timestamp, which is all that a report of a drop has.
	resent      map[uint64]int
	resentTimes map[int64]int
}

type deliveredEntry struct {
	timestamp, arrival int64
	hash               uint64
}

// advance returns the part of frame that was not delivered before.
func (p *tailPosition) advance(frame tailFrame) (message TailMessage) {
	for index, entry := range frame.entries {
		hash := xxh3.HashStringSeed(entry.Labels.String()+string(entry.Fields)+entry.Line, uint64(entry.Timestamp))
		if p.resent[hash] > 0 {
			p.resent[hash]--
			message.DroppedCount += p.countOmission(entry.Timestamp)
			continue
		}
		p.delivered = append(p.delivered, deliveredEntry{entry.Timestamp, frame.Arrivals[index], hash})
		message.Entries = append(message.Entries, entry)
	}
	sortEntries(message.Entries, true)
	for _, dropped := range frame.Dropped {
		message.DroppedCount += p.countOmission(dropped.Timestamp)
	}
	p.arrival = max(p.arrival, frame.Position)
	for len(p.delivered) > 0 && p.delivered[0].arrival < p.arrival {
		p.delivered = p.delivered[1:]
	}
	return message
}

// countOmission returns 1 once more entries with timestamp were omitted than earlier connections have delivered.
func (p *tailPosition) countOmission(timestamp int64) int {
	if p.resentTimes[timestamp] == 0 {
		return 1
	}
	p.resentTimes[timestamp]--
	return 0
}

func (p *tailPosition) prepareResume() {
	p.delivered = slices.DeleteFunc(p.delivered, func(entry deliveredEntry) bool { return entry.arrival < p.arrival })
	p.resent = map[uint64]int{}
	p.resentTimes = map[int64]int{}
	for _, entry := range p.delivered {
		p.resent[entry.hash]++
		p.resentTimes[entry.timestamp]++
	}
}
