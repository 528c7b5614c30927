package shred

import (
	"bytes"
	"slices"
	"sort"

	"ringlog/internal/block/shred/lexer"
)

// drawSample returns from minStructuredValues to sampleCount of values, which has at least the former.
func (e *Encoder) drawSample(values []Span) []Span {
	const sampleCount, maxSampleBytes = 32, 12 << 10
	if len(values) <= sampleCount {
		return values
	}
	sample := e.spans.Allocate(sampleCount)[:0]
	// The stride is coprime to sampleCount, so that a part of the sample is spread over the values too.
	for index, size := 0, 0; index < sampleCount && (index < minStructuredValues || size < maxSampleBytes); index++ {
		sample = append(sample, values[index*13%sampleCount*len(values)/sampleCount])
		size += int(sample[index].Length)
	}
	return sample
}

// suitsDictionary is false for short numbers, which are as small and faster without a dictionary, and for times, which
// are smaller relative to the timestamps.
func (e *Encoder) suitsDictionary(values []Span, rows []uint32) bool {
	const clockSearchBytes, minMeanDigits, sampleCount = 64, 6.5, 16
	if first := e.getBytes(values[0]); rows != nil && containsClock(first[:min(len(first), clockSearchBytes)]) {
		return false
	}
	digitCount := 0
	for index := range sampleCount {
		value := values[index*len(values)/sampleCount]
		if !e.isNumber(value) {
			return true
		}
		digitCount += int(value.Length)
	}
	return float64(digitCount) >= minMeanDigits*sampleCount && e.findEpochScale(values[0], rows) < 0
}

func containsClock(text []byte) bool {
	for start := 0; start+lexer.ClockBytes <= len(text); start++ {
		if text[start+2] == ':' && isClock(loadWord(text, start)) {
			return true
		}
	}
	return false
}

// suitsList reports whether the shapes of the items of a sample are clearly shorter in total than those of its values.
// Values with few shapes stay whole, which is faster to search, unless they are stack traces.
func (e *Encoder) suitsList(values []Span) bool {
	sample := e.drawSample(values)
	items, counts := e.splitItems(sample, methodList)
	if len(items) <= len(sample) {
		return false
	}
	// Values with many different numbers of items have many shapes, so it suffices that some items share theirs.
	if slices.Sort(counts); len(slices.Compact(counts))*3 > len(sample) {
		itemSample := e.drawSample(items)
		if shapeCount, _ := e.measureShapes(itemSample, methodWords); shapeCount*3 < len(itemSample)*2 {
			return true
		}
	}
	shapeCount, valueSlots := e.measureShapes(sample, methodWords)
	if shapeCount*3 <= len(sample) && !bytes.HasPrefix(e.getBytes(sample[0]), []byte("\n")) {
		return false
	}
	_, itemSlots := e.measureShapes(items, methodWords)
	return itemSlots*3 < valueSlots*2
}

// suitsDigits is false for random words, whose digits are anywhere.
func (e *Encoder) suitsDigits(values []Span) bool {
	sample := e.drawSample(values)
	shapeCount, _ := e.measureShapes(sample, methodDigits)
	return shapeCount*8 <= len(sample)
}

// selectHeadLength sets e.headLength to the most fields in which a sample of lines has few shapes.
func (e *Encoder) selectHeadLength(lines []Span) {
	const maxHeadLength = 63
	sample := e.drawSample(lines)
	e.headLength = sort.Search(maxHeadLength, func(length int) bool {
		e.headLength = length + 1
		shapeCount, _ := e.measureShapes(sample, methodHead)
		return shapeCount*3 > len(sample)
	})
}

// measureShapes returns the number of the distinct skeletons of values, and of their slots.
func (e *Encoder) measureShapes(values []Span, method methods) (shapeCount, slotCount int) {
	e.table.reset()
	for _, value := range values {
		e.slots = e.splitValue(e.slots[:0], value, method)
		if e.table.insertHash(e.hashSkeleton(value, e.slots)) {
			shapeCount++
			slotCount += len(e.slots)
		}
	}
	return shapeCount, slotCount
}
