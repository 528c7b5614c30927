package block

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"sort"

	"ringlog/internal/block/frame"
	"ringlog/internal/model"
	"ringlog/internal/sched/checkpoint"
)

// anyValue is the value of the term that replaces all values of a label that are in the postings frame. No label has it.
var anyValue = keySeparator

// termTable maps labels to blocks. A term is a label name and value, and its postings are the blocks that have a stream
// with that label. The term with the empty value lists the blocks in which every stream has the name.
type termTable struct {
	names frame.Strings
	// Name i has the terms from termOffsets[i] to termOffsets[i+1], sorted by value.
	termOffsets []uint32
	values      frame.Strings
	// Term i has the postings from postingOffsets[i] to postingOffsets[i+1].
	postingOffsets []uint32
	postings       []byte
}

// read decodes the table, which ends its frame. If that needs more than maxBytes, it leaves t empty and returns false.
func (t *termTable) read(decoder *frame.Decoder, blockCount int, maxBytes int64) (isRead bool) {
	defer func() {
		if !isRead {
			*t = termTable{}
			decoder.SkipRemainingFields()
		}
	}()
	remainingBytes := maxBytes - int64(decoder.PeekBytesLength())
	if remainingBytes < 0 {
		return false
	}
	// Each name has a term and each term has a posting, so the size of the postings bounds both counts.
	t.postings = decoder.ReadBytes(nil)
	nameCount := decoder.ReadCount(len(t.postings))
	if !decoder.ReadStringsWithin(&t.names, nameCount, &remainingBytes) {
		return false
	}
	t.termOffsets = decoder.ReadOffsets(nil, nameCount, len(t.postings))
	termCount := int(t.termOffsets[nameCount])
	if !decoder.ReadStringsWithin(&t.values, termCount, &remainingBytes) {
		return false
	}
	t.postingOffsets = decoder.ReadOffsets(nil, termCount, len(t.postings))
	for term := 0; term < termCount && decoder.Err() == nil; term++ {
		for block := range t.getPostings(term) {
			if block >= blockCount {
				decoder.Failf("term %d has an invalid posting", term)
				break
			}
		}
	}
	return true
}

// getPostings yields the blocks of a term in order. For an invalid posting it yields math.MaxInt32 and stops.
func (t *termTable) getPostings(term int) iter.Seq[int] {
	return func(yield func(int) bool) {
		next := 0
		for data := t.postings[t.postingOffsets[term]:t.postingOffsets[term+1]]; len(data) > 0; next++ {
			gap, size := binary.Uvarint(data)
			if size <= 0 || gap >= uint64(math.MaxInt32-next) {
				yield(math.MaxInt32)
				return
			}
			next += int(gap)
			data = data[size:]
			if !yield(next) {
				return
			}
		}
	}
}

func (t *termTable) getMemoryBytes() int {
	const offsetBytes = 4
	return 2*offsetBytes*(t.names.Len()+t.values.Len()) + t.names.Size() + t.values.Size() + len(t.postings)
}

// findString returns the index range, of length 0 or 1, at which the sorted strings from..to of list equal value.
func findString(list *frame.Strings, from, to int, value string) (int, int) {
	index := from + sort.Search(to-from, func(i int) bool { return string(list.Get(from+i)) >= value })
	if index == to || string(list.Get(index)) != value {
		return 0, 0
	}
	return index, index + 1
}

// findTerms returns the range of the terms of the label name.
func (t *termTable) findTerms(name string) (from, to int) {
	if from, to = findString(&t.names, 0, t.names.Len(), name); from == to {
		return 0, 0
	}
	return int(t.termOffsets[from]), int(t.termOffsets[to])
}

// hasValues reports whether t has all values of the label name.
func (t *termTable) hasValues(name string) bool {
	from, to := t.findTerms(name)
	return from == to || !bytes.Equal(t.values.Get(to-1), anyValue)
}

// matchBlocks sets isMatch[i] if isCandidate[i] is set and a stream of block i may satisfy matcher. After an error
// of checkpoints it assumes that every value does.
func (t *termTable) matchBlocks(matcher model.Matcher, isCandidate, isMatch []bool, checkpoints *checkpoint.Counter) {
	from, to := t.findTerms(matcher.Name)
	clear(isMatch)
	if matcher.Matches(nil) {
		copy(isMatch, isCandidate)
	}
	if from < to && len(t.values.Get(from)) == 0 {
		for block := range t.getPostings(from) {
			isMatch[block] = false
		}
		from++
	}
	hasValues := t.hasValues(matcher.Name)
	if matcher.Type == model.MatchEqual && hasValues {
		from, to = findString(&t.values, from, to, matcher.Value)
	}
	for term := from; term < to; term++ {
		isSatisfied := !hasValues
		for block := range t.getPostings(term) {
			if !isCandidate[block] || isMatch[block] {
				continue
			}
			isSatisfied = isSatisfied || mayMatch(&matcher, t.values.Get(term), checkpoints)
			if !isSatisfied {
				break
			}
			isMatch[block] = true
		}
	}
}

// mayMatch is matcher.Matches, but returns true after an error of checkpoints.
func mayMatch(matcher *model.Matcher, value []byte, checkpoints *checkpoint.Counter) bool {
	return matcher.MatchesWithCheckpoints(value, checkpoints) || checkpoints.Err() != nil
}

func (t *termTable) hasPosting(term int, isIncluded []bool) bool {
	for block := range t.getPostings(term) {
		if isIncluded[block] {
			return true
		}
	}
	return false
}

func (t *termTable) reset() {
	t.names.Reset()
	t.values.Reset()
	t.termOffsets = append(t.termOffsets[:0], 0)
	t.postingOffsets = append(t.postingOffsets[:0], 0)
	t.postings = t.postings[:0]
}

func (t *termTable) write(encoder *frame.Encoder) {
	encoder.WriteBytes(t.postings)
	encoder.WriteCount(t.names.Len())
	encoder.WriteStrings(&t.names)
	encoder.WriteOffsets(t.termOffsets)
	encoder.WriteStrings(&t.values)
	encoder.WriteOffsets(t.postingOffsets)
}
