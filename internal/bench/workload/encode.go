package workload

import (
	"cmp"
	"encoding/json"
	"iter"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"ringlog/internal/client"
	"ringlog/internal/model"
)

// Entry is a line in memory.
type Entry struct {
	Line
	// Labels are shared by the entries of one stream in one push.
	Labels, Metadata model.Labels
	Text             string
}

// GetEntries returns the lines of push, grouped by stream, each stream in timestamp order.
func (w *Workload) GetEntries(push Push) []Entry {
	entries := make([]Entry, 0, w.LinesPerPush)
	var e encoder
	for lines := range e.groupByStream(w, push) {
		labels := w.GetLabels(lines[0])
		for _, line := range lines {
			e.text = w.AppendText(e.text[:0], line)
			entries = append(entries, Entry{line, labels, w.GetMetadata(line), string(e.text)})
		}
	}
	return entries
}

// GetLabels returns the labels of the stream of line.
func (w *Workload) GetLabels(line Line) model.Labels {
	// No generated name or value has one of these characters.
	return newLabels(strings.FieldsFunc(string(w.AppendLabels(nil, line)), func(r rune) bool {
		return r == '"' || r == '=' || r == ',' || r == ' ' || r == '{' || r == '}'
	})...)
}

// encoder holds the buffers for encoding one push.
type encoder struct {
	batch client.Batch
	lines []Line
	text  []byte
}

var encoderPool = sync.Pool{New: func() any { return new(encoder) }}

// groupByStream yields the lines of each stream of push.
func (e *encoder) groupByStream(w *Workload, push Push) iter.Seq[[]Line] {
	e.lines = slices.AppendSeq(e.lines[:0], w.GetLines(push))
	slices.SortFunc(e.lines, func(a, b Line) int { return cmp.Or(cmp.Compare(a.Stream, b.Stream), cmp.Compare(a.ID, b.ID)) })
	return func(yield func([]Line) bool) {
		start := 0
		for end := 1; end <= len(e.lines); end++ {
			if end < len(e.lines) && e.lines[end].Stream == e.lines[start].Stream {
				continue
			}
			if !yield(e.lines[start:end]) {
				return
			}
			start = end
		}
	}
}

// getRawBytes returns the bytes of an entry that count toward a tenant's rate.
func getRawBytes(text []byte, metadata model.Labels) int {
	size := len(text)
	for _, pair := range metadata {
		size += len(pair.Name) + len(pair.Value)
	}
	return size
}

// EncodePush returns push as a body for client.Client.Push, and the total length of its lines and metadata.
func (w *Workload) EncodePush(push Push) (body []byte, rawBytes int) {
	e := encoderPool.Get().(*encoder)
	defer encoderPool.Put(e)
	for lines := range e.groupByStream(w, push) {
		e.text = w.AppendLabels(e.text[:0], lines[0])
		e.batch.StartStream(e.text)
		for _, line := range lines {
			e.text = w.AppendText(e.text[:0], line)
			metadata := w.GetMetadata(line)
			e.batch.AddEntry(line.Timestamp, e.text, metadata...)
			rawBytes += getRawBytes(e.text, metadata)
		}
	}
	return e.batch.Encode(), rawBytes
}

func (w *Workload) encodeJSON(push Push) (body []byte, rawBytes int) {
	type stream struct {
		Labels map[string]string `json:"stream"`
		Values [][]any           `json:"values"`
	}
	var streams []stream
	e := encoderPool.Get().(*encoder)
	defer encoderPool.Put(e)
	for lines := range e.groupByStream(w, push) {
		values := make([][]any, len(lines))
		for index, line := range lines {
			e.text = w.AppendText(e.text[:0], line)
			values[index] = []any{strconv.FormatInt(line.Timestamp, 10), string(e.text)}
			metadata := w.GetMetadata(line)
			if metadata != nil {
				values[index] = append(values[index], metadata.Map())
			}
			rawBytes += getRawBytes(e.text, metadata)
		}
		streams = append(streams, stream{w.GetLabels(lines[0]).Map(), values})
	}
	body, _ = json.Marshal(map[string][]stream{"streams": streams}) // strings always marshal
	return body, rawBytes
}

// NewRequest returns the request that sends push, and the total length of its lines and metadata. Of the pushes of
// ContentVaried, a tenth are JSON, and half have no Idempotency-Key.
func (w *Workload) NewRequest(push Push) (request client.Request, rawBytes int) {
	key := strconv.FormatInt(push.Timestamp, 36) + "-" + strconv.FormatUint(uint64(push.GetFirstLineID()), 36)
	request = client.NewPushRequest(nil, key)
	source := w.newPushSource(push)
	encode := w.EncodePush
	switch {
	case w.GetLine(push, 0).format == formatOTLP:
		encode = w.encodeOTLP
		request = client.Request{Method: http.MethodPost, Path: OTLPPath, Header: request.Header}
	case w.Content == ContentVaried && source.drawUniform(10) == 0:
		encode = w.encodeJSON
		request.Header.Set("Content-Type", "application/json")
	}
	if w.Content == ContentVaried && source.drawUniform(2) == 0 {
		request.Header.Del("Idempotency-Key")
	}
	request.Body, rawBytes = encode(push)
	return request, rawBytes
}
