package client

import (
	"time"

	"github.com/zeebo/xxh3"
)

// tailPosition remembers the last ResumeLimit delivered entries, which a new connection sends again.
type tailPosition struct {
	// start is where a new connection starts. It is after the delivered entries that recent no longer holds.
	start  int64
	recent []deliveredEntry
	// resent counts, by hash, the delivered entries that the current connection has yet to send again.
	resent map[uint64]int
}

type deliveredEntry struct {
	timestamp int64
	hash      uint64
}

func (p *tailPosition) removeDelivered(entries []Entry) []Entry {
	if len(p.recent) == 0 && len(entries) > 0 {
		// What precedes the first entry was beyond the request's limit.
		p.advanceStart(entries[0].Timestamp)
	}
	remaining := entries[:0]
	for _, entry := range entries {
		hash := xxh3.HashStringSeed(entry.Labels.String()+string(entry.Fields)+entry.Line, uint64(entry.Timestamp))
		if p.resent[hash] > 0 {
			p.resent[hash]--
			continue
		}
		if len(p.recent) == ResumeLimit {
			p.advanceStart(p.recent[0].timestamp + 1)
			p.recent = p.recent[1:]
		}
		p.recent, remaining = append(p.recent, deliveredEntry{entry.Timestamp, hash}), append(remaining, entry)
	}
	return remaining
}

// advanceStart does not go past the present, so that one entry from the future does not hide the others.
func (p *tailPosition) advanceStart(timestamp int64) {
	p.start = max(p.start, min(timestamp, time.Now().UnixNano()))
}

// prepareResume returns the start of the next connection.
func (p *tailPosition) prepareResume() int64 {
	p.resent = map[uint64]int{}
	for _, delivered := range p.recent {
		if delivered.timestamp >= p.start {
			p.resent[delivered.hash]++
		}
	}
	return p.start
}
