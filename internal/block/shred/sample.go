package shred

import (
	"slices"
	"sort"

	"ringlog/internal/block/shred/lexer"
)

// drawSample returns from minStructuredValues to sampleCount of values, which has at least the former.
func (e *Encoder) drawSample(values []span) []span {
	const sampleCount, maxSampleBytes = 32, 12 << 10
	if len(values) <= sampleCount {
		return values
	}
	sample := e.spans.allocate(sampleCount)[:0]
	// The stride is coprime to sampleCount, so that a part of the sample is spread over the values too.
	for index, size := 0, 0; index < sampleCount && (index < minStructuredValues || size < maxSampleBytes); index++ {
		sample = append(sample, values[index*13%sampleCount*len(values)/sampleCount])
		size += sample[index].getLength()
	}
	return sample
}

// suitsDictionary is false for short numbers, which are as small and faster without a dictionary, and for times, which
// are smaller relative to the timestamps.
func (e *Encoder) suitsDictionary(values []span, allowed methods) bool {
	const clockSearchBytes, minMeanDigits = 64, 6.5
	if first := values[0]; allowed&methodTimestamps != 0 && !e.isInList {
		e.slots = e.text.SplitWords(e.slots[:0], int(first.start), int(min(first.end, first.start+clockSearchBytes)))
		if slices.ContainsFunc(e.slots, func(slot lexer.Slot) bool { return slot.Kind == lexer.KindClock }) {
			return false
		}
	}
	sample, digitCount := e.drawSample(values), 0
	for _, value := range sample {
		if !e.text.IsNumber(int(value.start), int(value.end)) {
			return true
		}
		digitCount += value.getLength()
	}
	isTime := allowed&methodTimestamps != 0 && e.findEpochScale(values[0]) >= 0
	return float64(digitCount) >= minMeanDigits*float64(len(sample)) && !isTime
}

// suitsList reports whether the shapes of the items of a sample are clearly shorter in total than those of its values.
// Values with few shapes stay whole, which is faster to search, unless they are stack traces.
func (e *Encoder) suitsList(values []span) bool {
	sample := e.drawSample(values)
	items, _ := e.splitItems(sample, methodList)
	if len(items) <= len(sample) {
		return false
	}
	_, itemSlots := e.measureShapes(items, methodWords)
	shapeCount, valueSlots := e.measureShapes(sample, methodWords)
	return itemSlots*3 < valueSlots*2 && (shapeCount*3 > len(sample) || e.data[sample[0].start] == '\n')
}

// suitsDigits is false for random words, whose digits are anywhere.
func (e *Encoder) suitsDigits(values []span) bool {
	sample := e.drawSample(values)
	shapeCount, _ := e.measureShapes(sample, methodDigits)
	return shapeCount*8 <= len(sample)
}

// selectHeadLength sets e.headLength to the most fields in which a sample of lines has few shapes.
func (e *Encoder) selectHeadLength(lines []span) {
	const maxHeadLength = 63
	sample := e.drawSample(lines)
	e.headLength = sort.Search(maxHeadLength, func(length int) bool {
		e.headLength = length + 1
		shapeCount, _ := e.measureShapes(sample, methodHead)
		return shapeCount*3 > len(sample)
	})
}

// measureShapes returns the number of the distinct skeletons of values, and of their slots.
func (e *Encoder) measureShapes(values []span, method methods) (shapeCount, slotCount int) {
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
