package workload

import (
	"iter"
	"math"
	"strconv"
	"strings"

	"ringlog/internal/model"
)

const (
	lineIndexBits = 16
	pushIndexBits = 36
	generatorBits = 12

	// lineSpacing is the mean number of nanoseconds between consecutive lines of a push.
	lineSpacing = 1 << 14

	requestIDName   = "request_id"
	requestIDLength = 16
)

// Push describes one push completely.
type Push struct {
	// Index is unique among the pushes of a generator.
	Index  int
	Tenant int
	// Timestamp, in Unix nanoseconds, is just after the timestamp of the last line.
	Timestamp int64
	// HotStreamCount, unless it is 0, confines the lines to that many streams of service 0.
	HotStreamCount int
}

// GetPushSpan returns the nanoseconds by which the first line of a push can precede Push.Timestamp.
func (w *Workload) GetPushSpan() int64 { return int64(w.LinesPerPush) * lineSpacing }

// LineID identifies a line. Its text contains the ID, scrambled, as the value of request_id.
type LineID uint64

func newLineID(generatorIndex, pushIndex, lineIndex int) LineID {
	return LineID((uint64(generatorIndex)<<pushIndexBits|uint64(pushIndex))<<lineIndexBits | uint64(lineIndex))
}

// Split returns the generator of the line, the index of its push, and its index in that push.
func (id LineID) Split() (generatorIndex, pushIndex, lineIndex int) {
	return int(id >> (pushIndexBits + lineIndexBits)), int(id >> lineIndexBits % (1 << pushIndexBits)),
		int(id % (1 << lineIndexBits))
}

// ParseLineID returns the ID in text, or false if text has no request_id.
func (w *Workload) ParseLineID(text string) (LineID, bool) {
	_, value, _ := strings.Cut(text, requestIDName)
	value = strings.TrimLeft(value, `":=`)
	if len(value) < requestIDLength {
		return 0, false
	}
	requestID, err := strconv.ParseUint(value[:requestIDLength], 16, 64)
	return LineID(unmixBits(requestID) ^ w.idMask), err == nil
}

// Line holds the properties of one line that determine its labels, its text and the searches that select it.
type Line struct {
	ID        LineID
	Timestamp int64
	Tenant    int
	// Stream and Service are indexes within the tenant.
	Stream, Service uint32

	requestID uint64 // also the source of all the line's random choices
	event     *event
}

// GetLevel returns the level that the text of l states.
func (l Line) GetLevel() model.Level { return l.event.level }

// GetLine returns the line of push with lineIndex. Timestamps strictly increase with lineIndex.
func (w *Workload) GetLine(push Push, lineIndex int) Line {
	id := newLineID(w.GeneratorIndex, push.Index, lineIndex)
	requestID := mixBits(uint64(id) ^ w.idMask)
	source := random(requestID)
	choices, point := source.drawBits(), toUnitInterval(source.drawBits())
	tenant := &w.tenants[push.Tenant]
	var stream uint32
	switch {
	case push.HotStreamCount > 0:
		stream = uint32(point*float64(push.HotStreamCount)) * tenant.serviceCount
	case toUnitInterval(choices) < w.ZipfFraction:
		stream = min(uint32(math.Exp(point*tenant.logStreamCount)), tenant.streamCount) - 1
	default:
		stream = uint32(point * float64(tenant.streamCount))
	}
	return Line{
		ID:        id,
		Timestamp: push.Timestamp - int64(w.LinesPerPush-lineIndex)*lineSpacing + int64(choices%lineSpacing),
		Tenant:    push.Tenant,
		Stream:    stream,
		Service:   stream % tenant.serviceCount,
		requestID: requestID,
		event:     eventTable[requestID%uint64(len(eventTable))],
	}
}

// GetLines yields the lines of push in timestamp order.
func (w *Workload) GetLines(push Push) iter.Seq[Line] {
	return func(yield func(Line) bool) {
		for lineIndex := 0; lineIndex < w.LinesPerPush && yield(w.GetLine(push, lineIndex)); lineIndex++ {
		}
	}
}
