package deduplicate

import (
	"fmt"
	"iter"
	"math"
	"sync"

	"ringlog/internal/block"
	"ringlog/internal/block/frame"
	"ringlog/internal/model"
	"ringlog/internal/storage/probe"
)

const (
	// noKey is the key number of fingerprints that need no probe.
	noKey = 0
	// The coordinator's memory for a fingerprint, for a run, and for a key without its bytes.
	FingerprintBytes = 24
	runBytes         = 20
	keyBytes         = 96
)

// FingerprintList holds the fingerprints of some sources, in the order of their scan. A run is consecutive fingerprints of one
// source with one hash and one key number. A busy stream with a fine clock is one run, and takes about 3 bytes for each entry.
type FingerprintList struct {
	timestamps []int64
	// Run i has the timestamps from runOffsets[i] to runOffsets[i+1].
	runOffsets []uint32
	// keyNumbers holds, for each run, noKey or 1 plus an index in keys.
	hashes, keyNumbers []int64
	// Source i has the runs from sourceOffsets[i] to sourceOffsets[i+1].
	sourceOffsets []uint32
	// keys holds stream keys, and results of getServicePrefix. They only narrow the objects and blocks that a probe reads.
	keys frame.Strings

	// numbersByKey, key and isRunOpen serve only to build the list.
	numbersByKey map[string]int64
	key          []byte
	isRunOpen    bool
}

var (
	fingerprintLists = sync.Pool{New: func() any { return new(FingerprintList) }}
	encoders         = sync.Pool{New: func() any { return new(frame.Encoder) }}
	decoders         = sync.Pool{New: func() any { return new(frame.Decoder) }}
)

// NewFingerprintList returns an empty list, which is ready for its first source.
func NewFingerprintList() *FingerprintList {
	l := fingerprintLists.Get().(*FingerprintList)
	*l = FingerprintList{
		timestamps: l.timestamps[:0], runOffsets: append(l.runOffsets[:0], 0), hashes: l.hashes[:0], keyNumbers: l.keyNumbers[:0],
		sourceOffsets: []uint32{0}, numbersByKey: map[string]int64{},
	}
	return l
}

// internKey returns the number of key or, once the keys take maxKeyBytes, that of its service.
func (l *FingerprintList) internKey(key model.StreamKey, maxKeyBytes int64) int64 {
	if l.getKeyMemoryBytes() >= maxKeyBytes {
		key = getServicePrefix(key)
	}
	number := l.numbersByKey[string(key)]
	if number == noKey {
		l.keys.Append(key)
		number = int64(l.keys.Len())
		l.numbersByKey[string(key)] = number
	}
	return number
}

// add appends fingerprint to the current source, unless it repeats the previous one.
func (l *FingerprintList) add(fingerprint probe.Fingerprint, keyNumber int64) {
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

// AddRows adds the selected rows to the current source, with their keys if they lie in probedRange. Once the keys take
// maxKeyBytes of memory, it adds only the services of further keys.
func (l *FingerprintList) AddRows(rows *block.Rows, probedRange model.TimeRange, maxKeyBytes int64) error {
	if err := rows.Load(block.PartIdentity); err != nil {
		return err
	}
	var keyHash uint32
	var keyNumber int64
	for index, span := range rows.Spans {
		if index == 0 || span.Stream != rows.Spans[index-1].Stream {
			l.key = rows.AppendKey(l.key[:0], span.Stream)
			keyHash, keyNumber = probe.HashKey(l.key), noKey
		}
		for row := span.From; row < span.To; row++ {
			fingerprint := probe.Fingerprint{Timestamp: rows.Timestamps[row], Hash: probe.HashRow(rows, row, keyHash)}
			if !probedRange.Contains(fingerprint.Timestamp) {
				l.add(fingerprint, noKey)
				continue
			}
			if keyNumber == noKey {
				keyNumber = l.internKey(l.key, maxKeyBytes)
			}
			l.add(fingerprint, keyNumber)
		}
	}
	return nil
}

// EndSource ends the current source, and begins the next one.
func (l *FingerprintList) EndSource() {
	l.sourceOffsets = append(l.sourceOffsets, uint32(len(l.hashes)))
	l.isRunOpen = false
}

// GetMemoryBytes returns the coordinator's memory for l.
func (l *FingerprintList) GetMemoryBytes() int64 {
	return int64(FingerprintBytes*len(l.timestamps)+runBytes*len(l.hashes)) + l.getKeyMemoryBytes()
}

func (l *FingerprintList) getKeyMemoryBytes() int64 {
	return int64(keyBytes*l.keys.Len() + 2*l.keys.Size())
}

// CollectFingerprints returns those of all sources.
func (l *FingerprintList) CollectFingerprints() []probe.Fingerprint {
	fingerprints := make([]probe.Fingerprint, 0, len(l.timestamps))
	for _, fingerprint := range ListFingerprints(l) {
		fingerprints = append(fingerprints, fingerprint)
	}
	return fingerprints
}

func (l *FingerprintList) getTimestamps(run int) []int64 {
	return l.timestamps[l.runOffsets[run]:l.runOffsets[run+1]]
}

// Encode returns l as a frame. l must not be used again.
func (l *FingerprintList) Encode() []byte {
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

// EncodeFingerprints returns the encoded list that has fingerprints as its only source, without keys.
func EncodeFingerprints(fingerprints []probe.Fingerprint) []byte {
	list := NewFingerprintList()
	for _, fingerprint := range fingerprints {
		list.add(fingerprint, noKey)
	}
	list.EndSource()
	return list.Encode()
}

// encodeZigzag keeps the high bytes of a column zero, although the first timestamp of a run may precede the previous one.
func encodeZigzag(value int64) int64 { return value<<1 ^ value>>63 }

func decodeZigzag(value int64) int64 { return int64(uint64(value)>>1) ^ -(value & 1) }

// DecodeFingerprints decodes a list, which must have sourceCount sources.
func DecodeFingerprints(data []byte, sourceCount int) (*FingerprintList, error) {
	decoder := decoders.Get().(*frame.Decoder)
	defer decoders.Put(decoder)
	decoder.Begin(data)
	if actual := decoder.ReadCount(math.MaxInt32); actual != sourceCount {
		decoder.Failf("the list has %d sources, expected %d", actual, sourceCount)
	}
	l := &FingerprintList{sourceOffsets: decoder.ReadOffsets(nil, sourceCount, math.MaxInt32)}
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

// ListFingerprints yields each fingerprint with the index of its source among those of all lists.
func ListFingerprints(lists ...*FingerprintList) iter.Seq2[int, probe.Fingerprint] {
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

func countSources(lists []*FingerprintList) (count int) {
	for _, list := range lists {
		count += len(list.sourceOffsets) - 1
	}
	return count
}
