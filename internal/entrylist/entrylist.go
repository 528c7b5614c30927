// Package entrylist is the binary form of a log query's result. Unlike Loki's JSON, it keeps the order of the entries over all
// streams, and bytes that are not valid UTF-8.
//
//	list   = count entry*
//	entry  = timestamp set(stream) set(metadata) set(parsed) string(line)
//	set    = 0                           no labels
//	       | 1 count (string string)*    a new set
//	       | 2 + index of an earlier new set
//	string = count byte*
//
// A timestamp has 8 little-endian bytes. Every other number is an unsigned varint.
package entrylist

import (
	"bufio"
	"encoding/binary"
	"errors"

	"ringlog/internal/model"
)

// MediaType selects this form in the header Accept, and identifies it in Content-Type.
const MediaType = "application/vnd.ringlog.entries.v1"

const (
	emptySet, newSet, firstSetReference = 0, 1, 2
	timestampBytes                      = 8
	minEntryBytes, minLabelBytes        = timestampBytes + 4, 2
)

// Entry is one element of a list.
type Entry struct {
	Timestamp                int64
	Line                     string
	Stream, Metadata, Parsed model.Labels
}

// Encoder writes a list. It recognizes a repeated label set by its address, so the sets must not change meanwhile.
type Encoder struct {
	output     *bufio.Writer
	setIndexes map[setAddress]int
}

type setAddress struct {
	first  *model.Label
	length int
}

// NewEncoder begins a list of entryCount entries. The caller flushes output, which reports any write error then.
func NewEncoder(output *bufio.Writer, entryCount int) *Encoder {
	e := &Encoder{output, map[setAddress]int{}}
	e.writeNumber(entryCount)
	return e
}

// WriteEntry writes the next entry.
func (e *Encoder) WriteEntry(entry Entry) {
	_, _ = e.output.Write(binary.LittleEndian.AppendUint64(e.output.AvailableBuffer(), uint64(entry.Timestamp)))
	e.writeSet(entry.Stream)
	e.writeSet(entry.Metadata)
	e.writeSet(entry.Parsed)
	e.writeString(entry.Line)
}

func (e *Encoder) writeNumber(number int) {
	_, _ = e.output.Write(binary.AppendUvarint(e.output.AvailableBuffer(), uint64(number)))
}

func (e *Encoder) writeString(text string) {
	e.writeNumber(len(text))
	_, _ = e.output.WriteString(text)
}

func (e *Encoder) writeSet(labels model.Labels) {
	if len(labels) == 0 {
		e.writeNumber(emptySet)
		return
	}
	address := setAddress{&labels[0], len(labels)}
	if index, isKnown := e.setIndexes[address]; isKnown {
		e.writeNumber(firstSetReference + index)
		return
	}
	e.setIndexes[address] = len(e.setIndexes)
	e.writeNumber(newSet)
	e.writeNumber(len(labels))
	for _, label := range labels {
		e.writeString(label.Name)
		e.writeString(label.Value)
	}
}

var errInvalidList = errors.New("the list of entries is truncated, has trailing bytes, or refers to an unknown label set")

// Decoder reads a list. After an error, it returns zero values.
type Decoder struct {
	data []byte
	// text is a copy of data, which all returned strings share.
	text      string
	offset    int
	sets      []model.Labels
	hasFailed bool
}

// NewDecoder returns a decoder of data, and the number of its entries. The entries do not refer to data.
func NewDecoder(data []byte) (_ *Decoder, entryCount int) {
	d := &Decoder{data: data, text: string(data)}
	return d, d.readNumber(len(data) / minEntryBytes)
}

// ReadEntry returns the next entry. Entries share their repeated label sets.
func (d *Decoder) ReadEntry() Entry {
	if d.hasFailed = d.hasFailed || len(d.data)-d.offset < timestampBytes; d.hasFailed {
		return Entry{}
	}
	timestamp := int64(binary.LittleEndian.Uint64(d.data[d.offset:]))
	d.offset += timestampBytes
	return Entry{Timestamp: timestamp, Stream: d.readSet(), Metadata: d.readSet(), Parsed: d.readSet(), Line: d.readString()}
}

// CheckEnd returns nil if the entries that were read are valid, and are the whole list.
func (d *Decoder) CheckEnd() error {
	if d.hasFailed || d.offset != len(d.data) {
		return errInvalidList
	}
	return nil
}

func (d *Decoder) readNumber(maxValue int) int {
	number, size := binary.Uvarint(d.data[d.offset:])
	if d.hasFailed = d.hasFailed || size <= 0 || number > uint64(maxValue); d.hasFailed {
		return 0
	}
	d.offset += size
	return int(number)
}

func (d *Decoder) readString() string {
	length := d.readNumber(len(d.data))
	if length > len(d.data)-d.offset {
		d.hasFailed = true
		return ""
	}
	d.offset += length
	return d.text[d.offset-length : d.offset]
}

func (d *Decoder) readSet() model.Labels {
	switch number := d.readNumber(firstSetReference + len(d.sets) - 1); number {
	case emptySet:
		return nil
	case newSet:
		labels := make(model.Labels, d.readNumber((len(d.data)-d.offset)/minLabelBytes))
		for index := range labels {
			labels[index] = model.Label{Name: d.readString(), Value: d.readString()}
		}
		d.sets = append(d.sets, labels)
		return labels
	default:
		return d.sets[number-firstSetReference]
	}
}
