package client

import (
	"bufio"
	"encoding/csv"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"ringlog/internal/jsonescape"
	"ringlog/internal/model"
)

// OutputFormat selects how a Printer writes results.
type OutputFormat string

// The output formats. Each writes one row per entry or sample.
const (
	// OutputText writes the time, the labels, and the line or value.
	OutputText OutputFormat = "text"
	// OutputRaw writes only the line or value.
	OutputRaw OutputFormat = "raw"
	// OutputJSON writes a JSON object.
	OutputJSON OutputFormat = "json"
	// OutputCSV writes a header, and then a record of RFC 4180.
	OutputCSV OutputFormat = "csv"
)

const textTimeLayout = "2006-01-02T15:04:05.000Z07:00"

// Printer writes query results.
type Printer struct {
	writer                       *bufio.Writer
	format                       OutputFormat
	isTerminal, keepsInvalidUTF8 bool
	// streamTexts holds the text of the label sets of the current result, by their addresses.
	streamTexts map[*model.Label]string
	// secondText is a time within the Unix time second, in textTimeLayout.
	secondText []byte
	second     int64
	// csvWriter is nil until the header is written.
	csvWriter *csv.Writer
}

// NewPrinter returns a Printer that writes valid UTF-8 to writer. If isTerminal is set, it escapes control characters, so that
// a log line cannot control the terminal.
func NewPrinter(writer io.Writer, format OutputFormat, isTerminal bool) (*Printer, error) {
	if format != OutputText && format != OutputRaw && format != OutputJSON && format != OutputCSV {
		return nil, fmt.Errorf("invalid output format %q: expected text, raw, json or csv", format)
	}
	return &Printer{writer: bufio.NewWriterSize(writer, 64<<10), format: format, isTerminal: isTerminal, streamTexts: map[*model.Label]string{}}, nil
}

// NewLosslessPrinter returns a Printer of OutputJSON that keeps the bytes that are not valid UTF-8.
func NewLosslessPrinter(writer io.Writer) *Printer {
	p, _ := NewPrinter(writer, OutputJSON, false) // The format is valid.
	p.keepsInvalidUTF8 = true
	return p
}

// PrintResult writes the entries and samples of result, and flushes the output.
func (p *Printer) PrintResult(result Result) error {
	defer clear(p.streamTexts)
	if p.format == OutputCSV && p.csvWriter == nil {
		p.printCSVHeader(result.IsMetric)
	}
	for index := range result.Entries {
		p.printEntry(&result.Entries[index], false)
	}
	for _, series := range result.Series {
		for _, sample := range series.Samples {
			value := strconv.FormatFloat(sample.Value, 'f', -1, 64)
			p.printEntry(&Entry{Labels: series.Labels, Timestamp: sample.Timestamp, Line: value}, true)
		}
	}
	if p.csvWriter != nil {
		p.csvWriter.Flush()
	}
	return p.writer.Flush()
}

// PrintSeparator marks a gap before the next result, as grep does. JSON and CSV have no such row.
func (p *Printer) PrintSeparator() {
	if p.format == OutputText || p.format == OutputRaw {
		_, _ = p.writer.WriteString("--\n")
	}
}

// printEntry leaves a write error to the next flush.
func (p *Printer) printEntry(entry *Entry, isSample bool) {
	output := p.writer.AvailableBuffer()
	switch p.format {
	case OutputText:
		output = p.appendTextTime(output, entry.Timestamp)
		output = append(append(append(output, ' '), p.formatLabels(entry.Labels)...), ' ')
		output = append(output, entry.Line...)
	case OutputRaw:
		output = append(output, entry.Line...)
	case OutputJSON:
		output = p.appendJSONRow(output, entry, isSample)
	case OutputCSV:
		p.printCSVRecord(entry, isSample)
		return
	}
	_, _ = p.writer.Write(append(p.sanitizeText(output), '\n'))
}

func (p *Printer) appendTextTime(dst []byte, timestamp int64) []byte {
	const fractionStart, fractionEnd = len("2006-01-02T15:04:05."), len("2006-01-02T15:04:05.000")
	instant := time.Unix(0, timestamp)
	if instant.Unix() != p.second || p.secondText == nil {
		p.second = instant.Unix()
		p.secondText = instant.AppendFormat(p.secondText[:0], textTimeLayout)
	}
	fraction := instant.Nanosecond() / int(time.Millisecond)
	dst = append(append(dst, p.secondText[:fractionStart]...), '0'+byte(fraction/100), '0'+byte(fraction/10%10), '0'+byte(fraction%10))
	return append(dst, p.secondText[fractionEnd:]...)
}

func (p *Printer) sanitizeText(text []byte) []byte {
	switch {
	case p.isTerminal:
		return AppendEscaped(nil, string(text))
	case p.keepsInvalidUTF8:
		return text
	}
	return model.ReplaceInvalidUTF8(text)
}

func (p *Printer) formatLabels(labels model.Labels) string {
	text, isKnown := p.streamTexts[getAddress(labels)]
	if isKnown {
		return text
	}
	if p.format == OutputJSON {
		text = string(AppendJSONLabels(nil, labels))
	} else {
		text = labels.String()
	}
	p.streamTexts[getAddress(labels)] = text
	return text
}

func (p *Printer) appendJSONRow(dst []byte, entry *Entry, isSample bool) []byte {
	dst = time.Unix(0, entry.Timestamp).UTC().AppendFormat(append(dst, `{"timestamp":"`...), time.RFC3339Nano)
	dst = append(append(dst, `","labels":`...), p.formatLabels(entry.Labels)...)
	if isSample {
		dst = append(dst, `,"value":`...)
	} else {
		dst = append(dst, `,"line":`...)
	}
	dst = appendJSONString(dst, entry.Line)
	if len(entry.Fields) > len("{}") {
		return append(append(dst, ','), entry.Fields[1:]...)
	}
	return append(dst, '}')
}

func appendJSONString(dst []byte, text string) []byte {
	return append(jsonescape.AppendEscaped(append(dst, '"'), text, jsonescape.KeepInvalid), '"')
}

// AppendJSONLabels appends labels as a JSON object, whose strings keep the bytes that are not valid UTF-8.
func AppendJSONLabels(dst []byte, labels model.Labels) []byte {
	dst = append(dst, '{')
	for index, label := range labels {
		if index > 0 {
			dst = append(dst, ',')
		}
		dst = appendJSONString(append(appendJSONString(dst, label.Name), ':'), label.Value)
	}
	return append(dst, '}')
}

func (p *Printer) printCSVHeader(isMetric bool) {
	p.csvWriter = csv.NewWriter(p.writer)
	header := []string{"timestamp", "labels", "line", "fields"}
	if isMetric {
		header = []string{"timestamp", "labels", "value"}
	}
	_ = p.csvWriter.Write(header)
}

func (p *Printer) printCSVRecord(entry *Entry, isSample bool) {
	text := entry.Line
	// A spreadsheet would evaluate such a line as a formula. An apostrophe gets the prefix too, so that it can be removed.
	if trimmed := strings.TrimLeft(text, " "); !isSample && trimmed != "" && strings.ContainsAny(trimmed[:1], "=+-@\t\r\n'") {
		text = "'" + text
	}
	record := []string{formatTimestamp(entry.Timestamp), p.formatLabels(entry.Labels), text}
	if !isSample {
		record = append(record, string(entry.Fields))
	}
	for index, cell := range record {
		record[index] = string(p.sanitizeText([]byte(cell)))
	}
	_ = p.csvWriter.Write(record)
}

// AppendEscaped appends text to dst, with a visible \uXXXX escape in place of each control character other than a
// tab and each bidirectional formatting character. Valid JSON stays valid.
func AppendEscaped(dst []byte, text string) []byte {
	for _, character := range text {
		if (unicode.IsControl(character) && character != '\t') || unicode.Is(unicode.Bidi_Control, character) {
			dst = fmt.Appendf(dst, `\u%04x`, character)
		} else {
			dst = utf8.AppendRune(dst, character)
		}
	}
	return dst
}
