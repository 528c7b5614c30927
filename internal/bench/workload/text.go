package workload

import (
	"strconv"
	"time"

	"ringlog/internal/model"
)

// format is the syntax of a line. All lines of a service have one format.
type format uint8

const (
	formatJSON format = iota
	formatLogfmt
	formatAccessLog
	formatJava
	formatOTLP
)

var serviceFormats = []format{formatJSON, formatLogfmt, formatAccessLog, formatJSON, formatLogfmt, formatJSON}

var upperCaseLevels = [model.LevelCount]string{
	model.LevelDebug: "DEBUG", model.LevelInfo: "INFO", model.LevelWarn: "WARN", model.LevelError: "ERROR",
}

// valueKind selects the generator of a field's value.
type valueKind uint8

const (
	valueMethod valueKind = iota
	valuePath
	valueLatency
	valueAddress
	valueSize
	valueUser
	valueTraceID
	valueSpanID
	valueUUID
	valueRegion
	valueCaller
	// The values of the following kinds contain spaces.
	valueUserAgent
	valueStatement
	valueSentence
	valueStack
)

type field struct {
	name string
	kind valueKind
}

// A line has a prefix of commonFields, and a long one continues with numbered repetitions of repeatedFields.
var (
	commonFields = []field{
		{"method", valueMethod}, {"path", valuePath}, {"duration_ms", valueLatency}, {"client_ip", valueAddress},
		{"bytes", valueSize}, {"user_id", valueUser}, {"trace_id", valueTraceID}, {"caller", valueCaller},
		{"region", valueRegion}, {"user_agent", valueUserAgent}, {"span_id", valueSpanID}, {"upstream", valueAddress},
		{"referer", valuePath}, {"session", valueUUID},
	}
	repeatedFields = []field{
		{"stack", valueStack}, {"statement", valueStatement}, {"elapsed_ms", valueLatency}, {"item", valueUUID},
		{"cause", valueStack}, {"detail", valueSentence},
	}
)

// accessLogFieldCount is the number of commonFields that an access log has in fixed positions.
const accessLogFieldCount = 5

// appendRegularText appends the text of a line of ContentRegular. Its length varies, and is LineBytes on average.
func (w *Workload) appendRegularText(dst []byte, line Line) []byte {
	writer := textWriter{text: dst, format: line.format, source: random(^line.requestID)}
	end := len(dst) + w.LineBytes - w.LineBytes/4 + writer.source.drawUniform(w.LineBytes/4*2+1)
	fieldIndex := 0
	if writer.format == formatAccessLog {
		writer.writeAccessLogHead(line)
		fieldIndex = accessLogFieldCount
	} else {
		writer.writeStructuredHead(line)
	}
	if writer.format != formatJSON {
		writer.writeFields(fieldIndex, end)
		return writer.text
	}
	writer.writeFields(fieldIndex, end-1)
	return append(writer.text, '}')
}

type textWriter struct {
	text   []byte
	format format
	source random
	// line and queryOffset, the offset in text of the placeholder <query>, are used by templates.
	line        Line
	queryOffset int
}

func (t *textWriter) writeText(text string) { t.text = append(t.text, text...) }

func (t *textWriter) writeNumber(prefix string, number int) {
	t.text = appendNumber(append(t.text, prefix...), number)
}

func (t *textWriter) writeHex(prefix string, digitCount int) {
	t.text = appendHex(append(t.text, prefix...), t.source.drawBits(), digitCount)
}

func (t *textWriter) writeChoice(prefix string, choices []string) {
	t.text = append(append(t.text, prefix...), t.source.drawText(choices)...)
}

func (t *textWriter) writeTime(timestamp int64) {
	t.text = time.Unix(timestamp/1e9, 0).UTC().AppendFormat(t.text, time.RFC3339)
	zoneIndex := len(t.text) - 1
	// The leading 1 pads the microseconds with zeros, and is then replaced by the decimal point.
	t.text = append(appendNumber(t.text[:zoneIndex], int(1e6+timestamp%1e9/1e3)), 'Z')
	t.text[zoneIndex] = '.'
}

func (t *textWriter) writeMessage(event *event) {
	t.writeText(event.message)
	if event.unit != "" {
		t.writeNumber("", 1+t.source.drawSkewed(5000))
		t.writeText(event.unit)
	}
}

// structuredHeads holds the text around the time, level, message, status and request ID of a line.
var structuredHeads = [...][6]string{
	formatJSON:   {`{"ts":"`, `","level":"`, `","msg":"`, `","status":`, `,"` + requestIDName + `":"`, `"`},
	formatLogfmt: {`ts=`, ` level=`, ` msg="`, `" status=`, ` ` + requestIDName + `=`, ``},
}

func (t *textWriter) writeStructuredHead(line Line) {
	head := &structuredHeads[t.format]
	t.writeText(head[0])
	t.writeTime(line.Timestamp)
	t.writeText(head[1])
	t.writeText(line.event.level.String())
	t.writeText(head[2])
	t.writeMessage(line.event)
	t.writeNumber(head[3], line.event.status)
	t.writeText(head[4])
	t.text = appendHex(t.text, line.requestID, requestIDLength)
	t.writeText(head[5])
}

func (t *textWriter) writeAccessLogHead(line Line) {
	t.writeValue(valueAddress)
	t.writeText(" - - [")
	t.writeTime(line.Timestamp)
	t.writeText("] ")
	t.writeText(upperCaseLevels[line.event.level])
	t.writeChoice(` "`, methods)
	t.writeText(" ")
	t.writeValue(valuePath)
	t.writeNumber(` HTTP/1.1" `, line.event.status)
	t.writeText(" ")
	t.writeValue(valueSize)
	t.writeText(" ")
	t.writeValue(valueLatency)
	t.writeText(` "`)
	t.writeMessage(line.event)
	t.writeText(`" ` + requestIDName + `=`)
	t.text = appendHex(t.text, line.requestID, requestIDLength)
}

// writeFields writes the fields from fieldIndex on, until the text has the length end on average.
func (t *textWriter) writeFields(fieldIndex, end int) {
	for ; len(t.text) < end; fieldIndex++ {
		start := len(t.text)
		if index := fieldIndex - len(commonFields); index < 0 {
			t.writeField(commonFields[fieldIndex], 0)
		} else {
			t.writeField(repeatedFields[index%len(repeatedFields)], 1+index/len(repeatedFields))
		}
		if !t.roundToLength(start, end) {
			return
		}
	}
}

// roundToLength reports whether the text is shorter than end. If it is longer, the part from start on is kept with
// the probability that makes end the mean length.
func (t *textWriter) roundToLength(start, end int) bool {
	length := len(t.text)
	if length > end && start+t.source.drawUniform(length-start) >= end {
		t.text = t.text[:start]
	}
	return length < end
}

func (t *textWriter) writeField(field field, repetition int) {
	prefix, separator, isQuoted := " ", "=", field.kind >= valueUserAgent
	if t.format == formatJSON {
		prefix, separator, isQuoted = `,"`, `":`, field.kind != valueLatency && field.kind != valueSize
	}
	t.writeText(prefix)
	t.writeText(field.name)
	if repetition > 0 {
		t.writeNumber("_", repetition)
	}
	t.writeText(separator)
	if isQuoted {
		t.writeText(`"`)
	}
	t.writeValue(field.kind)
	if isQuoted {
		t.writeText(`"`)
	}
}

func (t *textWriter) writeValue(kind valueKind) {
	switch kind {
	case valueMethod:
		t.writeChoice("", methods)
	case valuePath:
		t.writeChoice("/api/v1/", resources)
		t.writeNumber("/", t.source.drawSkewed(2_000_000))
		t.writeChoice("/", operations)
	case valueLatency:
		t.writeNumber("", t.source.drawSkewed(900))
		t.writeNumber(".", t.source.drawUniform(100))
	case valueAddress:
		address := mixBits(uint64(t.source.drawSkewed(100_000)))
		t.writeNumber("10.", int(address%64))
		t.writeNumber(".", int(address>>8%256))
		t.writeNumber(".", int(address>>16%256))
	case valueSize:
		t.writeNumber("", 40+t.source.drawSkewed(60_000))
	case valueUser:
		t.writeNumber("u", 100_000+t.source.drawSkewed(900_000))
	case valueTraceID:
		t.writeHex("", 16)
		t.writeHex("", 16)
	case valueSpanID:
		t.writeHex("", 16)
	case valueUUID:
		t.text = appendUUID(t.text, &t.source)
	case valueRegion:
		t.writeChoice("", regions)
	case valueCaller:
		site := random(t.source.drawSkewed(200))
		t.writeText("internal/")
		t.writeText(site.drawText(resources))
		t.writeText("/")
		t.writeText(site.drawText(words))
		t.writeNumber(".go:", 20+site.drawUniform(600))
	case valueUserAgent:
		t.writeChoice("", userAgents)
	case valueStatement:
		t.writeChoice("SELECT id, created_at, updated_at, ", words)
		t.writeChoice(" FROM ", resources)
		t.writeNumber(" WHERE account_id = ", t.source.drawSkewed(1_000_000))
		t.writeText(" ORDER BY created_at DESC")
	case valueSentence:
		t.writeChoice("", words)
		for range 3 + t.source.drawUniform(6) {
			t.writeChoice(" ", words)
		}
	case valueStack:
		site := random(t.source.drawSkewed(200))
		module := site.drawText(resources)
		for range 8 + site.drawUniform(8) {
			t.writeText("at com.example.platform.services.")
			t.writeText(module)
			t.writeText(".RequestHandler.")
			t.writeText(site.drawText(operations))
			t.writeNumber("(RequestHandler.java:", 20+site.drawUniform(300))
			t.writeText(") ")
		}
	}
}

func appendUUID(dst []byte, source *random) []byte {
	dst = appendHex(dst, source.drawBits(), 8)
	dst = appendHex(append(dst, '-'), source.drawBits(), 4)
	dst = appendHex(append(dst, "-4"...), source.drawBits(), 3)
	dst = appendHex(append(dst, "-a"...), source.drawBits(), 3)
	return appendHex(append(dst, '-'), source.drawBits(), 12)
}

func appendNumber(dst []byte, number int) []byte { return strconv.AppendInt(dst, int64(number), 10) }

// appendHex appends the low digitCount hexadecimal digits of value.
func appendHex(dst []byte, value uint64, digitCount int) []byte {
	var digits [16]byte
	for index := digitCount - 1; index >= 0; index-- {
		digits[index] = "0123456789abcdef"[value%16]
		value /= 16
	}
	return append(dst, digits[:digitCount]...)
}
