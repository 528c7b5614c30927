package workload

import (
	"math"
	"sync"
)

// Content selects the generator of the text of lines.
type Content string

// The values of Content.
const (
	// ContentRegular has one template for each of JSON, logfmt and access lines.
	ContentRegular Content = "regular"
	// ContentVaried has a template for each event of each service: nested JSON, logfmt with SQL, access lines with
	// query strings, and Java stack traces. Some services have structured metadata or millisecond timestamps.
	ContentVaried Content = "varied"
	// ContentWide has equal numbers of JSON lines with 30 to 60 fields, logfmt lines, access lines and OTLP records.
	// It ignores Config.LineBytes.
	ContentWide Content = "wide"
)

// contentTables holds the immutable tables of one Content.
type contentTables struct {
	events []event
	// eventIndexes has the index of each event as often as its weight.
	eventIndexes [1024]uint8
	formats      []format // by service, cyclically
	layouts      [][EventCount]layout
}

var contents = map[Content]func() *contentTables{
	ContentRegular: defineContent(events, serviceFormats, nil),
	ContentVaried:  defineContent(variedEvents[:], variedFormats, newVariedLayout),
	ContentWide:    defineContent(variedEvents[:], wideFormats, newWideLayout),
}

func defineContent(events []event, formats []format, newLayout func(service, eventIndex int) layout) func() *contentTables {
	return sync.OnceValue(func() *contentTables {
		var indexes []uint8
		for index, event := range events {
			for range event.weight {
				indexes = append(indexes, uint8(index))
			}
		}
		tables := &contentTables{events: events, eventIndexes: [1024]uint8(indexes), formats: formats}
		if newLayout != nil {
			tables.layouts = make([][EventCount]layout, MaxServiceCount)
		}
		for service := range tables.layouts {
			for eventIndex := range events {
				tables.layouts[service][eventIndex] = newLayout(service, eventIndex)
			}
		}
		return tables
	})
}

var writerPool = sync.Pool{New: func() any { return new(textWriter) }}

// AppendText appends the text of line. Its length varies, and is about LineBytes on average.
func (w *Workload) AppendText(dst []byte, line Line) []byte {
	if w.Content == ContentRegular {
		return w.appendRegularText(dst, line)
	}
	writer := writerPool.Get().(*textWriter)
	defer writerPool.Put(writer)
	*writer = textWriter{text: dst, source: random(^line.requestID), line: line}
	end := math.MaxInt
	if w.Content == ContentVaried {
		// The part beyond the head has a long tail: it is the product of two uniform factors.
		const headBytes = 200
		end = len(dst) + headBytes + writer.source.drawUniform(1+writer.source.drawUniform(4*(w.LineBytes-headBytes)))
	}
	writer.writeLayout(&w.tables.layouts[line.Service][line.eventIndex], end)
	return writer.text
}
