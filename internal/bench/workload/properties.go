package workload

import "ringlog/internal/model"

const (
	// linesPerTrace consecutive lines of a push share a trace ID.
	linesPerTrace = 4
	// LinesPerOrderID is the number of lines of which one has an order ID.
	LinesPerOrderID   = 4
	defaultOrderCount = 1 << 16
)

// The independent random properties of a line.
const (
	propertyDuration = iota + 1
	propertySize
	propertyMethod
	propertyRegion
	propertySpan
	propertyEventID
	propertyHasOrderID
)

func (l Line) getProperty(property uint64) uint64 { return mixBits(l.requestID ^ property*multiplier1) }

func (l Line) drawProperty(property uint64, count int) int {
	source := random(l.getProperty(property))
	return source.drawSkewed(count)
}

// GetLevel returns the level that the text of l states.
func (l Line) GetLevel() model.Level { return l.level }

// GetEventIndex identifies what l reports. With the service, it determines the level, the status and the message.
func (l Line) GetEventIndex() int { return int(l.eventIndex) }

// GetStatus returns the HTTP status in l.
func (l Line) GetStatus() int { return l.event.status }

// GetDuration returns the field duration_ms of a line of ContentWide.
func (l Line) GetDuration() int { return 1 + l.drawProperty(propertyDuration, 3000) }

// GetSize returns the response size in a line of ContentWide.
func (l Line) GetSize() int { return 40 + l.drawProperty(propertySize, 60_000) }

// GetMethod returns the HTTP method in a line of ContentWide.
func (l Line) GetMethod() string { return methods[l.drawProperty(propertyMethod, len(methods))] }

// GetRegion returns the region in a line of ContentWide.
func (l Line) GetRegion() string { return regions[l.drawProperty(propertyRegion, len(regions))] }

// GetEventID returns the UUID in the field event_id of a JSON line of ContentWide.
func (l Line) GetEventID() string { return string(l.appendEventID(nil)) }

func (l Line) appendEventID(dst []byte) []byte {
	source := random(l.getProperty(propertyEventID))
	return appendUUID(dst, &source)
}

// getTraceSeed is a bijection of the line ID without its lowest bits, so different traces have different IDs.
func (l Line) getTraceSeed() uint64 { return mixBits(^(unmixBits(l.requestID) / linesPerTrace)) }

// HasTraceID reports whether the text of a line of ContentVaried has a trace ID, as 7 of 8 do.
func (l Line) HasTraceID() bool { return mixBits(l.getTraceSeed()+1)%8 != 0 }

// GetTraceID returns the 32 hexadecimal digits of the trace of l.
func (l Line) GetTraceID() string { return string(l.appendTraceID(make([]byte, 0, 32))) }

func (l Line) appendTraceID(dst []byte) []byte {
	seed := l.getTraceSeed()
	return appendHex(appendHex(dst, seed, 16), mixBits(seed), 16)
}

// HasOrderID reports whether the text of a line of ContentVaried has an order ID.
func (l Line) HasOrderID() bool { return l.getProperty(propertyHasOrderID)%LinesPerOrderID == 0 }

// getOrderBits returns the 50 bits of the order ID of l.
func (l Line) getOrderBits() uint64 {
	return mixBits(mixBits(l.orderKey)+uint64(l.Tenant)*MaxServiceCount+uint64(l.Service)) >> 14
}

func (l Line) appendOrderID(dst []byte) []byte {
	dst = append(dst, "ORD-"...)
	bits := l.getOrderBits()
	for range 10 {
		dst = append(dst, "0123456789ABCDEFGHJKMNPQRSTVWXYZ"[bits%32])
		bits /= 32
	}
	return dst
}

func (l Line) getGeneratorIndex() int {
	generatorIndex, _, _ := l.ID.Split()
	return generatorIndex
}
