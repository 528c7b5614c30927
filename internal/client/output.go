package client

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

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
)

const textTimeLayout = "2006-01-02T15:04:05.000Z07:00"

// Printer writes query results.
type Printer struct {
	writer     *bufio.Writer
	format     OutputFormat
	isTerminal bool
	// streamTexts holds the text of the label sets of the current result, by the address of their first label.
	streamTexts map[*model.Label]string
}

// NewPrinter returns a Printer that writes to writer. If isTerminal is set, it escapes control characters, so that
// a log line cannot control the terminal.
func NewPrinter(writer io.Writer, format OutputFormat, isTerminal bool) (*Printer, error) {
	if format != OutputText && format != OutputRaw && format != OutputJSON {
		return nil, fmt.Errorf("invalid output format %q: expected text, raw or json", format)
	}
	return &Printer{bufio.NewWriterSize(writer, 64<<10), format, isTerminal, map[*model.Label]string{}}, nil
}

type jsonRow struct {
	Timestamp string            `json:"timestamp"`
	Labels    map[string]string `json:"labels"`
	Line      *string           `json:"line,omitempty"`
	Value     string            `json:"value,omitempty"`
	Metadata  json.RawMessage   `json:"structuredMetadata,omitempty"`
	Parsed    json.RawMessage   `json:"parsed,omitempty"`
}

// PrintResult writes the entries and samples of result, and flushes the output.
func (p *Printer) PrintResult(result Result) error {
	defer clear(p.streamTexts)
	for _, entry := range result.Entries {
		if err := p.printEntry(entry, false); err != nil {
			return err
		}
	}
	for _, series := range result.Series {
		for _, sample := range series.Samples {
			value := strconv.FormatFloat(sample.Value, 'f', -1, 64)
			if err := p.printEntry(Entry{Labels: series.Labels, Timestamp: sample.Timestamp, Line: value}, true); err != nil {
				return err
			}
		}
	}
	return p.writer.Flush()
}

func (p *Printer) printEntry(entry Entry, isSample bool) (err error) {
	output, text := p.writer.AvailableBuffer(), entry.Line
	switch p.format {
	case OutputText:
		output = time.Unix(0, entry.Timestamp).AppendFormat(output, textTimeLayout)
		output = append(p.appendText(append(output, ' '), p.formatLabels(entry.Labels)), ' ')
	case OutputJSON:
		if text, err = formatJSONRow(entry, isSample); err != nil {
			return err
		}
	}
	_, err = p.writer.Write(append(p.appendText(output, text), '\n'))
	return err
}

func (p *Printer) appendText(dst []byte, text string) []byte {
	if p.isTerminal {
		return AppendEscaped(dst, text)
	}
	return append(dst, text...)
}

func (p *Printer) formatLabels(labels model.Labels) string {
	if len(labels) == 0 {
		return labels.String()
	}
	text, isKnown := p.streamTexts[&labels[0]]
	if !isKnown {
		text = labels.String()
		p.streamTexts[&labels[0]] = text
	}
	return text
}

func formatJSONRow(entry Entry, isSample bool) (string, error) {
	var row jsonRow
	if entry.Fields != nil {
		if err := json.Unmarshal(entry.Fields, &row); err != nil {
			return "", fmt.Errorf("decode the metadata of an entry: %w", err)
		}
	}
	row.Timestamp, row.Labels = formatTimestamp(entry.Timestamp), entry.Labels.Map()
	if isSample {
		row.Value = entry.Line
	} else {
		row.Line = &entry.Line
	}
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(row)
	return strings.TrimSuffix(text.String(), "\n"), err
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
