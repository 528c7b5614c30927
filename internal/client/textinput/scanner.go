// Package textinput reads the lines of a log file or stream. It never guesses: the compression follows from a magic
// number, the encoding from a byte order mark or from the caller, and input that is not text in it is an error.
package textinput

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"unicode/utf8"

	"golang.org/x/text/transform"
)

const (
	// MaxLineBytes is the length of the longest line that is read. A server's limit is usually lower.
	MaxLineBytes = 16 << 20
	// An input with a CR but no LF in its first lineEndingWindowBytes has lines that end in CR.
	lineEndingWindowBytes = 64 << 10
)

// A hole is a run of NUL bytes that logrotate's copytruncate or a crash leaves in a text file. A run within a line must
// be longer than the padding of the fields in binary records, and one before a line longer than any run in UTF-32.
var innerHole, leadingHole = make([]byte, 64), make([]byte, 4)

// Line is one line without its line ending.
type Line struct {
	// Text is valid until the next line is read.
	Text []byte
	// Number starts at 1.
	Number int
	// IsTooLong is set, and Text is empty, if the line exceeds MaxLineBytes.
	IsTooLong bool
	// IsUnterminated is set for a last line without an ending, also beside the error that it is not text.
	IsUnterminated bool
}

// NonTextError is the error for a line that is not text in the input's encoding.
type NonTextError struct {
	LineNumber          int
	encodingName, cause string
}

func (e *NonTextError) Error() string {
	return fmt.Sprintf("line %d is %s", e.LineNumber, e.Describe())
}

// Describe returns the error without the line's number.
func (e *NonTextError) Describe() string {
	return fmt.Sprintf("not %s text: %s; name the encoding with --encoding, or store the bytes with --encoding raw", e.encodingName, e.cause)
}

// ReadLines yields the lines of input. It stops after an error, unless that is a *NonTextError for another line than the first.
func ReadLines(input io.Reader, encoding Encoding) iter.Seq2[Line, error] {
	return func(yield func(Line, error) bool) {
		reader, err := decompress(input, encoding.name == rawName)
		if err == nil {
			err = scanLines(reader, encoding.applyByteOrderMark(reader), yield)
		}
		if err != nil {
			yield(Line{}, err)
		}
	}
}

func scanLines(reader io.Reader, encoding Encoding, yield func(Line, error) bool) error {
	if encoding.codec != nil {
		reader = transform.NewReader(reader, newDecoder(encoding.codec))
	}
	source := &stickyErrorReader{reader: reader}
	splitter := lineSplitter{isRaw: encoding.name == rawName}
	scanner := bufio.NewScanner(source)
	scanner.Buffer(make([]byte, 256<<10), 2*MaxLineBytes)
	scanner.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		// The bytes between the last line ending and a read error are only part of a line.
		advance, token := splitter.splitLine(data, atEOF && errors.Is(source.err, io.EOF))
		return advance, token, nil
	})
	number := 1
	for ; scanner.Scan(); number++ {
		line := Line{Text: scanner.Bytes(), Number: number}
		if splitter.isTooLong || len(line.Text) > MaxLineBytes {
			line = Line{Number: number, IsTooLong: true}
			splitter.isTooLong = false
		}
		line.IsUnterminated = splitter.isAtEnd
		if !line.IsTooLong && !splitter.isRaw {
			// Concatenated files have a byte order mark each.
			line.Text = bytes.TrimPrefix(line.Text, []byte(UTF8.byteOrderMark))
			text := line.Text
			if splitter.isBeforeHole {
				text = trimIncompleteCharacter(text)
			}
			if cause := encoding.describeInvalidLine(text, !splitter.isAtEnd); cause != "" {
				line.Text = nil
				if !yield(line, &NonTextError{number, encoding.name, cause}) || number == 1 {
					return nil
				}
				continue
			}
			if splitter.isAtEnd && len(line.Text) == 0 {
				continue
			}
		}
		if !yield(line, nil) {
			return nil
		}
	}
	if err := scanner.Err(); err != nil {
		return fmt.Errorf("read line %d: %w", number, err)
	}
	return nil
}

// trimIncompleteCharacter returns text without a UTF-8 sequence at its end that lacks its last bytes.
func trimIncompleteCharacter(text []byte) []byte {
	for start := max(0, len(text)-utf8.UTFMax+1); start < len(text); start++ {
		if !utf8.FullRune(text[start:]) {
			return text[:start]
		}
	}
	return text
}

// lineSplitter holds the state of a bufio.SplitFunc.
type lineSplitter struct {
	// isRaw makes holes and a CR without an LF ordinary bytes.
	isRaw bool
	// lineEndings holds the bytes that end a line, or is "" before the first one.
	lineEndings string
	// searchedBytes is the length of the data that is known to have no line ending and no hole.
	searchedBytes int
	isInHole      bool
	// isTooLong is set once the start of the current line is discarded, and isAtEnd for a last line without an ending.
	isTooLong, isAtEnd bool
	// isBeforeHole is set for a line that a hole ends, possibly within a character.
	isBeforeHole bool
}

// splitLine returns the first line of data, or a nil token if it needs more data.
func (s *lineSplitter) splitLine(data []byte, atEOF bool) (advance int, token []byte) {
	if s.isInHole || !s.isRaw && bytes.HasPrefix(data, leadingHole) {
		advance = len(data) - len(bytes.TrimLeft(data, "\x00"))
		data = data[advance:]
		s.isInHole = len(data) == 0
	}
	start := s.searchedBytes
	s.searchedBytes, s.isBeforeHole = 0, false
	end := s.findLineEnding(data, start, atEOF)
	if !s.isRaw && start < end {
		if offset := bytes.Index(data[start:end], innerHole); offset >= 0 {
			end, s.isBeforeHole = start+offset, true
			if bytes.ContainsFunc(data[:end], isBinaryControl) {
				// The run pads a binary record. The token keeps a NUL byte, so that it is refused.
				end++
			}
			return advance + end, data[:end]
		}
	}
	switch {
	case bytes.HasPrefix(data[end:], []byte("\r\n")):
		return advance + end + 2, data[:end]
	case end < len(data):
		return advance + end + 1, bytes.TrimSuffix(data[:end], []byte("\r"))
	case atEOF && (len(data) > 0 || s.isTooLong):
		s.isAtEnd = true
		return advance + end, bytes.TrimSuffix(data, []byte("\r"))
	case len(data) > MaxLineBytes+len("\r"):
		s.isTooLong = true
		return advance + end, nil
	}
	s.searchedBytes = max(0, len(data)-len(innerHole))
	return advance, nil
}

func isBinaryControl(character rune) bool {
	return character < ' ' && character != '\t' && character != '\r' && character != '\x1b'
}

// findLineEnding returns the offset of the first line ending, or len(data). data[:start] has none of s.lineEndings.
func (s *lineSplitter) findLineEnding(data []byte, start int, atEOF bool) int {
	if s.lineEndings == "" {
		window := data[:min(len(data), lineEndingWindowBytes)]
		hasLF := bytes.IndexByte(window, '\n') >= 0
		if !hasLF && !atEOF && len(window) < lineEndingWindowBytes {
			return len(data)
		}
		s.lineEndings = "\n"
		if !hasLF && !s.isRaw && bytes.IndexByte(window, '\r') >= 0 {
			s.lineEndings = "\r\n"
		}
		start = 0
	}
	offset := bytes.IndexAny(data[start:], s.lineEndings)
	// An LF may follow a CR at the end of data.
	if offset < 0 || !atEOF && string(data[start+offset:]) == "\r" {
		return len(data)
	}
	return start + offset
}
