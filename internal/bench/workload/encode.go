package workload

import (
	"slices"
	"sync"

	"ringlog/internal/client"
)

// encoder holds the buffers of EncodePush.
type encoder struct {
	batch client.Batch
	lines []Line
	order []uint64 // the stream of each line, followed by its index
	text  []byte
}

var encoderPool = sync.Pool{New: func() any { return new(encoder) }}

// EncodePush returns the request body of push, with its lines grouped by stream, and the total length of the lines.
func (w *Workload) EncodePush(push Push) (body []byte, rawBytes int) {
	e := encoderPool.Get().(*encoder)
	defer encoderPool.Put(e)
	e.lines, e.order = slices.AppendSeq(e.lines[:0], w.GetLines(push)), e.order[:0]
	for lineIndex, line := range e.lines {
		e.order = append(e.order, uint64(line.Stream)<<lineIndexBits|uint64(lineIndex))
	}
	slices.Sort(e.order)
	for index, key := range e.order {
		line := e.lines[key%MaxLinesPerPush]
		if index == 0 || key>>lineIndexBits != e.order[index-1]>>lineIndexBits {
			e.text = w.AppendLabels(e.text[:0], line)
			e.batch.StartStream(e.text)
		}
		e.text = w.AppendText(e.text[:0], line)
		e.batch.AddEntry(line.Timestamp, e.text)
		rawBytes += len(e.text)
	}
	return e.batch.Encode(), rawBytes
}
