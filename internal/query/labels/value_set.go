package labels

import (
	"maps"
	"slices"

	"ringlog/internal/query/distinct"
)

// valueOverheadBytes approximates the memory of an element of a valueSet beyond its text.
const valueOverheadBytes = 56

// valueSet is the union of the projections of streams.
type valueSet struct {
	// values holds the sum of bytes of each value for projectVolume, and otherwise zeros.
	values map[string]int64
	// sketches counts distinct values by label name, and distinct streams under streamsSketchName.
	sketches map[string]*distinct.Sketch
	size     int64
	stats    IndexStats
}

const streamsSketchName = ""

// valueResult is the form of a valueSet that is sent between nodes.
type valueResult struct {
	Values   map[string]int64    `cbor:"1,keyasint"`
	Sketches map[string][]uint64 `cbor:"2,keyasint"`
	Stats    IndexStats          `cbor:"3,keyasint"`
}

func newValueSet() valueSet {
	return valueSet{values: map[string]int64{}, sketches: map[string]*distinct.Sketch{}}
}

func addValue[Text ~string | ~[]byte](set *valueSet, value Text, byteCount int64) {
	sum, isPresent := set.values[string(value)]
	if len(value) == 0 || isPresent && byteCount == 0 {
		return
	}
	if !isPresent {
		set.size += int64(len(value) + valueOverheadBytes)
	}
	set.values[string(value)] = sum + byteCount
}

func addHash[Text ~string | ~[]byte](set *valueSet, name Text, hash uint64) {
	sketch := set.sketches[string(name)]
	if sketch == nil {
		sketch = &distinct.Sketch{}
		set.sketches[string(name)] = sketch
		set.size += int64(len(name) + valueOverheadBytes)
	}
	set.size -= sketch.GetMemoryBytes()
	sketch.Add(hash)
	set.size += sketch.GetMemoryBytes()
}

func (s *valueSet) addValues(values []string) {
	for _, value := range values {
		addValue(s, value, 0)
	}
}

func (s *valueSet) merge(other valueResult) {
	for value, byteCount := range other.Values {
		addValue(s, value, byteCount)
	}
	for name, hashes := range other.Sketches {
		for _, hash := range hashes {
			addHash(s, name, hash)
		}
	}
	s.stats.BlockCount += other.Stats.BlockCount
	s.stats.EntryCount += other.Stats.EntryCount
	s.stats.RawBytes += other.Stats.RawBytes
}

func (s *valueSet) getResult() valueResult {
	result := valueResult{Values: s.values, Sketches: map[string][]uint64{}, Stats: s.stats}
	for name, sketch := range s.sketches {
		result.Sketches[name] = sketch.GetHashes()
	}
	return result
}

func (s *valueSet) getSortedValues() []string { return slices.Sorted(maps.Keys(s.values)) }
