package client

import (
	"encoding/binary"
	"slices"
	"time"
)

const (
	identityBytes = 8
	// identityGenerationSize is the least number of entries before the position that a tailPosition remembers.
	identityGenerationSize = 500_000
	// positionLag is the least age of a position that a server sends, except for the one at which the tail has opened.
	positionLag = time.Minute
	// clockDriftDivisor gives the part of a period by which the client's clock may drift from the cluster's.
	clockDriftDivisor = 1000
)

// tailPosition is where a new connection resumes. The server sends every entry that arrived since then, so the position
// remembers those that were delivered, which are those of about the last minute. It also remembers earlier ones, because
// an entry arrives again if its push is resent.
type tailPosition struct {
	// start is the time at which the server opened the first connection, in Unix microseconds.
	start int64
	// arrival is the server's last position, or 0 until the earlier entries of the request are complete.
	arrival int64
	// historyEnd is the history_end of the frame with arrival, if it had one.
	historyEnd string
	// receiptTime is when the client received arrival, or else start, less the time for which that waited in the socket.
	receiptTime time.Time
	// The current connection sent basePosition at baseTime or earlier. baseTime is zero before it has sent a position.
	basePosition int64
	baseTime     time.Time
	delivered    []deliveredEntry
	// resent holds the identities of delivered at the start of the current connection. resentTimes counts by timestamp, which
	// is all that a report of a drop has, those that the connection has yet to send or report.
	resent      map[uint64]bool
	resentTimes map[int64]int
	// recent and older are two generations of the identities of all delivered entries.
	recent, older map[uint64]bool
}

type deliveredEntry struct {
	timestamp, arrival int64
	identity           uint64
}

// advance returns the part of frame that was not delivered before.
func (p *tailPosition) advance(frame tailFrame) (message TailMessage) {
	for index, entry := range frame.entries {
		identity := binary.BigEndian.Uint64(frame.Identities[identityBytes*index:])
		if p.resent[identity] {
			message.DroppedCount += p.countOmission(entry.Timestamp)
		} else if !p.recent[identity] && !p.older[identity] {
			message.Entries = append(message.Entries, entry)
		}
		p.delivered = append(p.delivered, deliveredEntry{entry.Timestamp, frame.Arrivals[index], identity})
		if p.recent == nil || len(p.recent) == identityGenerationSize {
			p.older, p.recent = p.recent, map[uint64]bool{}
		}
		p.recent[identity] = true
	}
	sortEntries(message.Entries, true)
	for _, dropped := range frame.Dropped {
		message.DroppedCount += p.countOmission(dropped.Timestamp)
	}
	// A position decreases only if the cluster's time was corrected backward.
	if frame.Position != 0 {
		p.arrival, p.historyEnd = frame.Position, frame.HistoryEnd
		// The server repeats start for a minute, but it is as old as the first handshake.
		if receiptTime := p.estimateReceiptTime(frame.Position); frame.Position != p.start {
			p.receiptTime = receiptTime
		}
	}
	for len(p.delivered) > 0 && p.delivered[0].arrival < p.arrival {
		p.delivered = p.delivered[1:]
	}
	return message
}

// setBase records that the current connection has sent position by now.
func (p *tailPosition) setBase(position int64, now time.Time) {
	if position == p.start {
		position -= positionLag.Microseconds()
	}
	p.basePosition, p.baseTime = position, now
}

// estimateReceiptTime returns when position would have been read if the output had never been blocked. A position advances no
// faster than the time, so the one of the connection that was read with the least delay shows that.
func (p *tailPosition) estimateReceiptTime(position int64) time.Time {
	now := time.Now()
	if !p.baseTime.IsZero() {
		progress := time.Duration(position-p.basePosition) * time.Microsecond
		if delay := now.Sub(p.baseTime) - progress - progress/clockDriftDivisor; delay >= 0 {
			return now.Add(-delay)
		}
	}
	if p.baseTime.IsZero() || position != p.start {
		p.setBase(position, now)
	}
	return now
}

// getAge returns the whole seconds since p.receiptTime, or 0 if there is none. The monotonic clock stops while the machine
// is suspended, and the wall clock may be corrected backward together with the cluster's, so the larger result counts.
func (p *tailPosition) getAge() time.Duration {
	if p.receiptTime.IsZero() {
		return 0
	}
	return max(time.Since(p.receiptTime), time.Since(p.receiptTime.Round(0))).Truncate(time.Second)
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
	p.baseTime = time.Time{}
	p.resent = map[uint64]bool{}
	p.resentTimes = map[int64]int{}
	p.delivered = slices.DeleteFunc(p.delivered, func(entry deliveredEntry) bool {
		if entry.arrival < p.arrival {
			return true
		}
		isRepeated := p.resent[entry.identity]
		if !isRepeated {
			p.resent[entry.identity] = true
			p.resentTimes[entry.timestamp]++
		}
		return isRepeated
	})
}
