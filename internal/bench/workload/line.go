package workload

import (
	"cmp"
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

	// coarseResolution is the resolution, in nanoseconds, of the timestamps of Java lines.
	coarseResolution = 1_000_000

	// HotServiceCount is the number of services that have hot streams.
	HotServiceCount = 3

	requestIDName   = "request_id"
	requestIDLength = 16
)

// Push describes one push completely.
type Push struct {
	// Index is unique among the pushes of the generator with GeneratorIndex.
	Index, GeneratorIndex int
	Tenant                int
	// Timestamp, in Unix nanoseconds, is just after the timestamp of the last line.
	Timestamp int64
	// HotStreamCount, unless it is 0, confines the lines to that many streams of the first HotServiceCount services.
	HotStreamCount int
	// OrderCount is the number of order IDs of each service, over which the lines are evenly distributed, or 0 for 65,536.
	OrderCount int
}

// GetFirstLineID returns the ID of the first line of p, which identifies p among the pushes of all generators.
func (p Push) GetFirstLineID() LineID { return newLineID(p.GeneratorIndex, p.Index, 0) }

// GetPushSpan returns the nanoseconds by which a line of a push can precede Push.Timestamp.
func (w *Workload) GetPushSpan() int64 { return int64(w.LinesPerPush)*lineSpacing + coarseResolution }

func (w *Workload) newPushSource(push Push) random {
	return random(^w.idMask ^ mixBits(uint64(push.GetFirstLineID())))
}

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

// GetFirstOfPush returns Push.GetFirstLineID of the push of the line.
func (id LineID) GetFirstOfPush() LineID { return id - id%MaxLinesPerPush }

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

	requestID  uint64 // also the source of all the line's random choices
	orderKey   uint64 // Push.OrderCount in the high half, and the index of the order in the low half
	event      *event
	eventIndex uint8
	format     format
	level      model.Level
}

func (w *Workload) getRequestID(id LineID) uint64 { return mixBits(uint64(id) ^ w.idMask) }

func (w *Workload) getEventIndex(requestID uint64) int {
	return int(w.tables.eventIndexes[requestID%uint64(len(w.tables.eventIndexes))])
}

func (w *Workload) getOrderKey(push Push, lineIndex int) uint64 {
	orderCount := uint64(cmp.Or(push.OrderCount, defaultOrderCount))
	return orderCount<<32 | (uint64(w.newPushSource(push))>>1+uint64(lineIndex))%orderCount
}

// GetPrototype returns a Line that has only the properties which follow from service and eventIndex.
func (w *Workload) GetPrototype(service uint32, eventIndex int) Line {
	line := Line{Service: service, event: &w.tables.events[eventIndex], eventIndex: uint8(eventIndex),
		format: w.tables.formats[service%uint32(len(w.tables.formats))], level: model.LevelUnknown}
	if line.format != formatAccessLog || w.Content == ContentRegular {
		line.level = line.event.level
	}
	return line
}

// GetLine returns the line of push with lineIndex. Within a stream, timestamps do not decrease with lineIndex.
func (w *Workload) GetLine(push Push, lineIndex int) Line {
	id := push.GetFirstLineID() + LineID(lineIndex)
	requestID := w.getRequestID(id)
	source := random(requestID)
	choices := source.drawBits()
	stream := w.chooseStream(push, toUnitInterval(choices) < w.ZipfFraction, toUnitInterval(source.drawBits()))
	line := w.GetPrototype(stream%w.tenants[push.Tenant].serviceCount, w.getEventIndex(requestID))
	line.ID = id
	line.Tenant = push.Tenant
	line.Stream = stream
	line.requestID = requestID
	line.orderKey = w.getOrderKey(push, lineIndex)
	line.Timestamp = push.Timestamp - int64(w.LinesPerPush-lineIndex)*lineSpacing + int64(choices%lineSpacing)
	if line.format == formatJava {
		line.Timestamp -= line.Timestamp % coarseResolution
	}
	return line
}

// chooseStream maps point, which is uniform from 0 to 1, to a stream of the tenant of push.
func (w *Workload) chooseStream(push Push, isZipf bool, point float64) (stream uint32) {
	tenant := &w.tenants[push.Tenant]
	switch {
	case push.HotStreamCount > 0:
		hotIndex := uint32(point * float64(push.HotStreamCount))
		serviceCount := min(HotServiceCount, tenant.serviceCount)
		stream = hotIndex/serviceCount*tenant.serviceCount + hotIndex%serviceCount
	case isZipf:
		stream = min(uint32(math.Exp(point*tenant.logStreamCount)), tenant.streamCount) - 1
	default:
		stream = uint32(point * float64(tenant.streamCount))
	}
	if w.Content == ContentWide {
		// All lines of a push have one format, since OTLP has a request of its own.
		source := w.newPushSource(push)
		return stream - stream%uint32(len(wideFormats)) + uint32(source.drawUniform(len(wideFormats)))
	}
	return stream
}

// GetLines yields the lines of push in the order of their indexes.
func (w *Workload) GetLines(push Push) iter.Seq[Line] {
	return func(yield func(Line) bool) {
		for lineIndex := 0; lineIndex < w.LinesPerPush && yield(w.GetLine(push, lineIndex)); lineIndex++ {
		}
	}
}
