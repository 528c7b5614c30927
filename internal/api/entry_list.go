package api

import (
	"encoding/binary"
	"net/http"
	"slices"
	"unicode/utf8"

	"ringlog/internal/logql"
	"ringlog/internal/model"
)

func acceptsEntryList(request *http.Request) bool {
	return slices.Contains(splitHeaderValues(request.Header, "Accept"), model.EntryListMediaType)
}

// textTable numbers the JSON texts of one kind that an entry list has defined.
type textTable struct {
	// numbers is keyed by the address of the first label of a set, which entries share.
	numbers map[*model.Label]uint64
	count   uint64
	text    jsonStream
}

// appendReference appends the number of the text for address, or else 0 and the text that write produces. A nil address
// shares no text.
func (t *textTable) appendReference(dst []byte, address *model.Label, write func(*jsonStream)) []byte {
	if number := t.numbers[address]; number > 0 && address != nil {
		return binary.AppendUvarint(dst, number)
	}
	t.count++
	t.numbers[address] = t.count
	t.text.buffer = t.text.buffer[:0]
	write(&t.text)
	return append(binary.AppendUvarint(append(dst, 0), uint64(len(t.text.buffer))), t.text.buffer...)
}

// writeEntryList writes entries in their order, as model.EntryListMediaType.
func (s *jsonStream) writeEntryList(entries []logql.Entry) {
	streams, fields := textTable{numbers: map[*model.Label]uint64{}}, textTable{numbers: map[*model.Label]uint64{}}
	s.buffer = binary.AppendUvarint(s.buffer, uint64(len(entries)))
	for index := range entries {
		entry := &entries[index]
		fieldsAddress, line := getFirstLabel(entry.Metadata), entry.Line
		if len(entry.Parsed) > 0 {
			fieldsAddress = nil
		}
		if !utf8.ValidString(line) {
			line = string(model.ReplaceInvalidUTF8([]byte(line)))
		}
		s.buffer = binary.AppendUvarint(s.buffer, uint64(entry.Timestamp))
		s.buffer = streams.appendReference(s.buffer, getFirstLabel(entry.Stream), func(text *jsonStream) { text.writeLabels(entry.Stream) })
		s.buffer = fields.appendReference(s.buffer, fieldsAddress, func(text *jsonStream) { text.writeFields(entry) })
		s.buffer = append(binary.AppendUvarint(s.buffer, uint64(len(line))), line...)
		s.flushFullChunk()
	}
}
