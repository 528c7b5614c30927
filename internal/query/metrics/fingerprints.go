package metrics

import (
	"fmt"
	"iter"
	"math"
	"math/bits"
	"sync"

	"ringlog/internal/block/frame"
	"ringlog/internal/model"
	"ringlog/internal/storage/probe"
)

const (
	// noKey is the key number of fingerprints that need no probe.
	noKey = 0
	// The coordinator's memory for a fingerprint, for a run, and for a key without its bytes.
	fingerprintBytes = 24
	runBytes         = 20
	keyBytes         = 96
)

// fingerprintList holds the fingerprints of some sources, in the order of their scan. A run is consecutive fingerprints of one
// source with one hash and one key number. A busy stream with a fine clock is one run, and takes about 3 bytes for each entry.
type fingerprintList struct {
	timestamps []int64
	// Run i has the timestamps from runOffsets[i] to runOffsets[i+1].
	runOffsets []uint32
	// keyNumbers holds, for each run, noKey or 1 plus an index in keys.
	hashes, keyNumbers []int64
	// Source i has the runs from sourceOffsets[i] to sourceOffsets[i+1].
	sourceOffsets []uint32
	keys          frame.Strings

	// numbersByKey and isRunOpen serve only to build the list.
	numbersByKey map[string]int64
	isRunOpen    bool
}

var (
	fingerprintLists = sync.Pool{New: func() any { return new(fingerprintList) }}
	encoders         = sync.Pool{New: func() any { return new(frame.Encoder) }}
	decoders         = sync.Pool{New: func() any { return new(frame.Decoder) }}
)

func newFingerprintList() *fingerprintList {
	l := fingerprintLists.Get().(*fingerprintList)
	*l = fingerprintList{
		timestamps: l.timestamps[:0], runOffsets: append(l.runOffsets[:0], 0), hashes: l.hashes[:0], keyNumbers: l.keyNumbers[:0],
		sourceOffsets: []uint32{0}, numbersByKey: map[string]int64{},
	}
	return l
}

func (l *fingerprintList) internKey(key model.StreamKey) int64 {
	number := l.numbersByKey[string(key)]
	if number == noKey {
		l.keys.Append(key)
		number = int64(l.keys.Len())
		l.numbersByKey[string(key)] = number
	}
	return number
}

// add appends fingerprint to the current source, unless it repeats the previous one.
func (l *fingerprintList) add(fingerprint probe.Fingerprint, keyNumber int64) {
	if last := len(l.hashes) - 1; !l.isRunOpen || l.hashes[last] != int64(fingerprint.Hash) || l.keyNumbers[last] != keyNumber {
		l.hashes = append(l.hashes, int64(fingerprint.Hash))
		l.keyNumbers = append(l.keyNumbers, keyNumber)
		l.runOffsets = append(l.runOffsets, 0)
		l.isRunOpen = true
	} else if l.timestamps[len(l.timestamps)-1] == fingerprint.Timestamp {
		return
	}
	l.timestamps = append(l.timestamps, fingerprint.Timestamp)
	l.runOffsets[len(l.hashes)] = uint32(len(l.timestamps))
}

func (l *fingerprintList) endSource() {
	l.sourceOffsets = append(l.sourceOffsets, uint32(len(l.hashes)))
	l.isRunOpen = false
}

func (l *fingerprintList) getMemoryBytes() int64 {
	return int64(fingerprintBytes*len(l.timestamps) + runBytes*len(l.hashes) + keyBytes*l.keys.Len() + 2*l.keys.Size())
}

func (l *fingerprintList) getTimestamps(run int) []int64 {
	return l.timestamps[l.runOffsets[run]:l.runOffsets[run+1]]
}

// encode returns l as a frame. l must not be used again.
func (l *fingerprintList) encode() []byte {
	defer fingerprintLists.Put(l)
	for index := len(l.timestamps) - 1; index > 0; index-- {
		l.timestamps[index] = encodeZigzag(l.timestamps[index] - l.timestamps[index-1])
	}
	firstCount := min(len(l.timestamps), 1)
	encoder := encoders.Get().(*frame.Encoder)
	defer encoders.Put(encoder)
	encoder.Begin(nil, frame.CodecZstd)
	encoder.WriteCount(len(l.sourceOffsets) - 1)
	encoder.WriteOffsets(l.sourceOffsets)
	encoder.WriteOffsets(l.runOffsets)
	encoder.WriteColumn(l.hashes)
	encoder.WriteColumn(l.keyNumbers)
	encoder.WriteColumn(l.timestamps[:firstCount])
	encoder.WriteColumn(l.timestamps[firstCount:])
	encoder.WriteCount(l.keys.Len())
	encoder.WriteStrings(&l.keys)
	return encoder.End()
}

// encodeZigzag keeps the high bytes of a column zero, although the first timestamp of a run may precede the previous one.
func encodeZigzag(value int64) int64 { return value<<1 ^ value>>63 }

func decodeZigzag(value int64) int64 { return int64(uint64(value)>>1) ^ -(value & 1) }

func decodeFingerprints(data []byte, sourceCount int) (*fingerprintList, error) {
	decoder := decoders.Get().(*frame.Decoder)
	defer decoders.Put(decoder)
	decoder.Begin(data)
	if actual := decoder.ReadCount(math.MaxInt32); actual != sourceCount {
		decoder.Failf("the list has %d sources, expected %d", actual, sourceCount)
	}
	l := &fingerprintList{sourceOffsets: decoder.ReadOffsets(nil, sourceCount, math.MaxInt32)}
	runCount := int(l.sourceOffsets[sourceCount])
	l.runOffsets = decoder.ReadOffsets(nil, runCount, math.MaxInt32)
	l.hashes = decoder.ReadColumn(nil, runCount)
	l.keyNumbers = decoder.ReadColumn(nil, runCount)
	l.timestamps = make([]int64, l.runOffsets[runCount])
	firstCount := min(len(l.timestamps), 1)
	decoder.ReadColumn(l.timestamps, firstCount)
	decoder.ReadColumn(l.timestamps[firstCount:], len(l.timestamps)-firstCount)
	decoder.ReadStrings(&l.keys, decoder.ReadCount(math.MaxInt32))
	if err := decoder.End(); err != nil {
		return nil, fmt.Errorf("decode fingerprints: %w", err)
	}
	for index := 1; index < len(l.timestamps); index++ {
		l.timestamps[index] = l.timestamps[index-1] + decodeZigzag(l.timestamps[index])
	}
	return l, nil
}

// listFingerprints yields each fingerprint with the index of its source among those of all lists.
func listFingerprints(lists ...*fingerprintList) iter.Seq2[int, probe.Fingerprint] {
	return func(yield func(int, probe.Fingerprint) bool) {
		source := 0
		for _, list := range lists {
			for index, end := range list.sourceOffsets[1:] {
				for run := int(list.sourceOffsets[index]); run < int(end); run++ {
					for _, timestamp := range list.getTimestamps(run) {
						if !yield(source, probe.Fingerprint{Timestamp: timestamp, Hash: uint32(list.hashes[run])}) {
							return
						}
					}
				}
				source++
			}
		}
	}
}

// repeatFilter is a Bloom filter of the fingerprints that were added, beside one of those that were added again.
type repeatFilter []struct{ seen, repeated uint64 }

// fingerprintsPerWord gives about 0.1% of false repetitions.
const fingerprintsPerWord = 3

func (f repeatFilter) locate(fingerprint probe.Fingerprint) (index, mask uint64) {
	high, low := bits.Mul64(uint64(fingerprint.Timestamp)^uint64(fingerprint.Hash)*0x9E3779B97F4A7C15, 0xD6E8FEB86659FD93)
	hash := (high ^ low) * 0x94D049BB133111EB
	index, _ = bits.Mul64(hash, uint64(len(f)))
	return index, 1<<(hash>>12%64) | 1<<(hash>>18%64) | 1<<(hash>>24%64)
}

// findSharedFingerprints returns, for each source of lists, those of its fingerprints that another source has too.
func findSharedFingerprints(lists []*fingerprintList, checkpoint func() error) ([][]probe.Fingerprint, error) {
	var fingerprintCount, sourceCount int
	for _, list := range lists {
		fingerprintCount += len(list.timestamps)
		sourceCount += len(list.sourceOffsets) - 1
	}
	filter := make(repeatFilter, fingerprintCount/fingerprintsPerWord+1)
	for _, list := range lists {
		for _, fingerprint := range listFingerprints(list) {
			index, mask := filter.locate(fingerprint)
			if filter[index].seen&mask == mask {
				filter[index].repeated |= mask
			}
			filter[index].seen |= mask
		}
		if err := checkpoint(); err != nil {
			return nil, err
		}
	}
	// lastSources holds the last source of each fingerprint, and whether shared has it there.
	type occurrence struct {
		source   int
		isShared bool
	}
	lastSources := map[probe.Fingerprint]occurrence{}
	shared := make([][]probe.Fingerprint, sourceCount)
	for source, fingerprint := range listFingerprints(lists...) {
		if index, mask := filter.locate(fingerprint); filter[index].repeated&mask != mask {
			continue
		}
		switch last, isKnown := lastSources[fingerprint]; {
		case !isKnown:
			lastSources[fingerprint] = occurrence{source, false}
		case last.source != source:
			if !last.isShared {
				shared[last.source] = append(shared[last.source], fingerprint)
			}
			shared[source] = append(shared[source], fingerprint)
			lastSources[fingerprint] = occurrence{source, true}
		}
		if err := checkpoint(); err != nil {
			return nil, err
		}
	}
	return shared, nil
}
