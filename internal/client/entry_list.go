package client

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"ringlog/internal/model"
)

var errInvalidEntryList = errors.New("it is truncated, or refers to an unknown text")

// entryListReader reads a response of model.EntryListMediaType. After an error, it returns zero values.
type entryListReader struct {
	rest []byte
	err  error
}

func (d *responseDecoder) decodeEntryList(body []byte) (result Result, _ error) {
	r := entryListReader{rest: body}
	var streams []model.Labels
	var fields []json.RawMessage
	var lines lineArena
	result.Entries = make([]Entry, r.readCount(len(body)))
	for index := 0; index < len(result.Entries) && r.err == nil; index++ {
		entry := &result.Entries[index]
		entry.Timestamp = int64(r.readUvarint())
		entry.Labels = readReference(&r, &streams, d.decodeStreamText)
		entry.Fields = readReference(&r, &fields, func(text []byte) (json.RawMessage, error) { return append([]byte(nil), text...), nil })
		entry.Line = lines.copyLine(r.readSlice())
	}
	if r.err != nil {
		return Result{}, fmt.Errorf("decode the list of entries: %w", r.err)
	}
	return result, nil
}

func (d *responseDecoder) decodeStreamText(text []byte) (model.Labels, error) {
	object, err := d.parser.ParseBytes(text)
	if err != nil {
		return nil, err
	}
	return decodeLabels(object)
}

// readReference returns an element of table, which it first decodes and appends if it is new.
func readReference[Value any](r *entryListReader, table *[]Value, decode func(text []byte) (Value, error)) (value Value) {
	if number := r.readCount(len(*table)); number > 0 {
		return (*table)[number-1]
	}
	if text := r.readSlice(); r.err == nil {
		value, r.err = decode(text)
		*table = append(*table, value)
	}
	return value
}

func (r *entryListReader) readUvarint() uint64 {
	value, size := binary.Uvarint(r.rest)
	if size <= 0 {
		r.err = errInvalidEntryList
		return 0
	}
	r.rest = r.rest[size:]
	return value
}

func (r *entryListReader) readCount(limit int) int {
	count := r.readUvarint()
	if count > uint64(limit) {
		r.err = errInvalidEntryList
		return 0
	}
	return int(count)
}

func (r *entryListReader) readSlice() []byte {
	length := r.readUvarint()
	if length > uint64(len(r.rest)) {
		r.err = errInvalidEntryList
		return nil
	}
	slice := r.rest[:length]
	r.rest = r.rest[length:]
	return slice
}
