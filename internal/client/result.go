package client

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/valyala/fastjson"

	"ringlog/internal/entrylist"
	"ringlog/internal/model"
)

// Result is the answer to a query: Entries for a log query, Series for a metric query.
type Result struct {
	IsMetric bool
	// Entries are in the order of the response. Those of each stream are in the direction of the query.
	Entries []Entry
	Series  []Series
	// Cursor is empty unless Entries has reached the limit of the request.
	Cursor string
	// IsReordered means that QueryPages has read a timestamp again, whose remaining entries may be out of their order.
	IsReordered bool
}

// Entry is one line that a log query returned.
type Entry struct {
	// Labels are the labels of the stream. The entries of one stream share the slice.
	Labels model.Labels
	// Timestamp is in Unix nanoseconds.
	Timestamp int64
	Line      string
	// Fields is a JSON object with the optional members "structuredMetadata" and "parsed", or nil.
	Fields json.RawMessage
}

// Series is one time series that a metric query returned.
type Series struct {
	Labels  model.Labels
	Samples []Sample
}

// Sample is one value of a Series.
type Sample struct {
	// Timestamp is in Unix nanoseconds, rounded to a microsecond.
	Timestamp int64
	Value     float64
}

var parsers fastjson.ParserPool

// decodeJSON calls decode with the value of body, which is valid only during the call.
func decodeJSON(body []byte, decode func(*fastjson.Value) error) error {
	parser := parsers.Get()
	defer parsers.Put(parser)
	value, err := parser.ParseBytes(body)
	if err != nil {
		return err
	}
	return decode(value)
}

func decodeResult(body []byte) (result Result, _ error) {
	if err := decodeJSON(body, result.decodeResponse); err != nil {
		return Result{}, fmt.Errorf("decode query response: %w", err)
	}
	return result, nil
}

func decodeEntryList(body []byte) (Result, error) {
	decoder, entryCount := entrylist.NewDecoder(body)
	entries := make([]Entry, entryCount)
	fieldsByAddress := map[[2]*model.Label]json.RawMessage{}
	var buffer []byte
	for index := range entries {
		entry := decoder.ReadEntry()
		address := [...]*model.Label{getAddress(entry.Metadata), getAddress(entry.Parsed)}
		fields := fieldsByAddress[address]
		if fields == nil {
			buffer = appendMember(append(buffer[:0], '{'), "structuredMetadata", entry.Metadata)
			buffer = append(appendMember(buffer, "parsed", entry.Parsed), '}')
			fields = bytes.Clone(buffer)
			fieldsByAddress[address] = fields
		}
		entries[index] = Entry{Labels: entry.Stream, Timestamp: entry.Timestamp, Line: entry.Line, Fields: fields}
	}
	if err := decoder.CheckEnd(); err != nil {
		return Result{}, fmt.Errorf("decode query response: %w", err)
	}
	return Result{Entries: entries}, nil
}

// getAddress identifies a label set that entries share. It is nil for the empty set.
func getAddress(labels model.Labels) *model.Label {
	if len(labels) == 0 {
		return nil
	}
	return &labels[0]
}

// appendMember adds labels to an unfinished JSON object, unless there are none.
func appendMember(object []byte, name string, labels model.Labels) []byte {
	if len(labels) == 0 {
		return object
	}
	if len(object) > len("{") {
		object = append(object, ',')
	}
	return AppendJSONLabels(append(appendJSONString(object, name), ':'), labels)
}

func (r *Result) decodeResponse(response *fastjson.Value) error {
	resultType, result := string(response.GetStringBytes("data", "resultType")), response.Get("data", "result")
	r.IsMetric = resultType != "streams"
	switch resultType {
	case "streams":
		return r.decodeStreams(result)
	case "matrix", "vector":
		return forEachElement(result, r.decodeSeries)
	case "scalar":
		r.Series = make([]Series, 1)
		return r.Series[0].decodeSample(result)
	}
	return fmt.Errorf("unknown resultType %q", resultType)
}

// forEachElement calls decode with each element of array, until it fails.
func forEachElement(array *fastjson.Value, decode func(element *fastjson.Value) error) error {
	if array == nil {
		return errors.New("an array is missing")
	}
	elements, err := array.Array()
	for index := 0; err == nil && index < len(elements); index++ {
		err = decode(elements[index])
	}
	return err
}

var errInvalidTuple = errors.New("expected an array of a timestamp and a value")

func decodeLabels(parent *fastjson.Value, member string) (labels model.Labels, err error) {
	object := parent.GetObject(member)
	if object == nil {
		return nil, fmt.Errorf("the object %q is missing", member)
	}
	object.Visit(func(name []byte, value *fastjson.Value) {
		text, valueError := value.StringBytes()
		labels = append(labels, model.Label{Name: string(name), Value: string(text)})
		err = cmp.Or(err, valueError)
	})
	labels.Sort()
	return labels, err
}

func (r *Result) decodeStreams(streams *fastjson.Value) error {
	entryCount := 0
	for _, stream := range streams.GetArray() {
		entryCount += len(stream.GetArray("values"))
	}
	r.Entries = slices.Grow(r.Entries, entryCount)
	return forEachElement(streams, r.decodeStream)
}

func (r *Result) decodeStream(stream *fastjson.Value) error {
	labels, err := decodeLabels(stream, "stream")
	if err != nil {
		return err
	}
	var fields, buffer []byte
	return forEachElement(stream.Get("values"), func(tuple *fastjson.Value) error {
		elements := tuple.GetArray()
		if len(elements) < 2 {
			return errInvalidTuple
		}
		timestamp, timestampError := strconv.ParseInt(string(elements[0].GetStringBytes()), 10, 64)
		line, lineError := elements[1].StringBytes()
		entry := Entry{Labels: labels, Timestamp: timestamp, Line: string(line)}
		if len(elements) > 2 && elements[2].Type() == fastjson.TypeObject {
			buffer = elements[2].MarshalTo(buffer[:0])
			if !bytes.Equal(buffer, fields) {
				fields = bytes.Clone(buffer)
			}
			entry.Fields = fields
		}
		r.Entries = append(r.Entries, entry)
		return cmp.Or(timestampError, lineError)
	})
}

func (r *Result) decodeSeries(value *fastjson.Value) error {
	labels, err := decodeLabels(value, "metric")
	if err != nil {
		return err
	}
	series := Series{Labels: labels}
	if sample := value.Get("value"); sample != nil {
		err = series.decodeSample(sample)
	} else {
		err = forEachElement(value.Get("values"), series.decodeSample)
	}
	r.Series = append(r.Series, series)
	return err
}

func (s *Series) decodeSample(tuple *fastjson.Value) error {
	elements := tuple.GetArray()
	if len(elements) < 2 {
		return errInvalidTuple
	}
	seconds, timestampError := strconv.ParseFloat(elements[0].String(), 64)
	value, valueError := strconv.ParseFloat(string(elements[1].GetStringBytes()), 64)
	s.Samples = append(s.Samples, Sample{int64(math.Round(seconds*1e6)) * 1e3, value})
	return cmp.Or(timestampError, valueError)
}
