package logs

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"ringlog/internal/model"
)

// candidateList has an encoding that costs one copy on each side, and no reflection.
//
// Each candidate is a header, followed by its key, line and metadata. The key is omitted if an earlier candidate has it.
type candidateList []*candidate

// The offsets of the little-endian fields of a header. offsetKeyIndex is that of the index of the first candidate with the key.
const (
	offsetTimestamp, offsetOrigin, offsetArrival         = 0, 8, 16
	offsetPosition, offsetOccurrence, offsetKeyIndex     = 24, 28, 32
	offsetKeyBytes, offsetLineBytes, offsetMetadataBytes = 36, 40, 44
	offsetResendDelay, offsetLevel                       = 48, 56
	candidateHeaderBytes                                 = 57
)

// sortByPosition sorts copies of the timestamps, which saves a cache miss in each comparison.
func (l candidateList) sortByPosition(direction Direction) {
	type sortKey struct {
		rank int64
		*candidate
	}
	keys := make([]sortKey, len(l))
	for index, current := range l {
		keys[index] = sortKey{direction.getRank(current.Entry.Timestamp), current}
	}
	slices.SortFunc(keys, func(a, b sortKey) int {
		if a.rank != b.rank {
			return cmp.Compare(a.rank, b.rank)
		}
		return direction.comparePositions(a.getPosition(), b.getPosition())
	})
	for index, key := range keys {
		l[index] = key.candidate
	}
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (l candidateList) MarshalBinary() ([]byte, error) {
	order := binary.LittleEndian
	indexesByKey, keyIndexes := map[string]uint32{}, make([]uint32, len(l))
	size := 0
	for index, current := range l {
		keyIndex, isKnown := indexesByKey[string(current.Key)]
		if !isKnown {
			keyIndex = uint32(index)
			indexesByKey[string(current.Key)] = keyIndex
			size += len(current.Key)
		}
		keyIndexes[index] = keyIndex
		size += candidateHeaderBytes + len(current.Entry.Line) + len(current.Entry.Metadata)
	}
	data := make([]byte, 0, size)
	for index, current := range l {
		entry, key := &current.Entry, current.Key
		if keyIndexes[index] != uint32(index) {
			key = nil
		}
		for _, field := range [...]uint64{uint64(entry.Timestamp), entry.Origin, uint64(entry.Arrival)} {
			data = order.AppendUint64(data, field)
		}
		for _, field := range [...]uint32{
			entry.Position, entry.Occurrence, keyIndexes[index], uint32(len(key)), uint32(len(entry.Line)), uint32(len(entry.Metadata)),
		} {
			data = order.AppendUint32(data, field)
		}
		data = order.AppendUint64(data, uint64(entry.ResendDelay))
		data = append(append(append(append(data, byte(entry.Level)), key...), entry.Line...), entry.Metadata...)
	}
	return data, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (l *candidateList) UnmarshalBinary(data []byte) error {
	// Neighbors share allocations. A collector discards a suffix of the list, so it retains little that it does not count.
	const allocatedCandidates, allocatedBytes = 64, 16 << 10
	order := binary.LittleEndian
	var storage []candidate
	var buffer []byte
	*l = nil
	for rest := data; len(rest) > 0; {
		if len(rest) < candidateHeaderBytes {
			return fmt.Errorf("candidate %d has a header of %d bytes; expected %d", len(*l), len(rest), candidateHeaderBytes)
		}
		header := rest[:candidateHeaderBytes]
		rest = rest[candidateHeaderBytes:]
		keyEnd := uint64(order.Uint32(header[offsetKeyBytes:]))
		lineEnd := keyEnd + uint64(order.Uint32(header[offsetLineBytes:]))
		end := lineEnd + uint64(order.Uint32(header[offsetMetadataBytes:]))
		keyIndex := order.Uint32(header[offsetKeyIndex:])
		if end > uint64(len(rest)) || keyIndex > uint32(len(*l)) {
			return fmt.Errorf("candidate %d has %d of %d bytes and the key index %d", len(*l), len(rest), end, keyIndex)
		}
		if len(storage) == 0 {
			storage = make([]candidate, allocatedCandidates)
		}
		if uint64(len(buffer)) < end {
			buffer = make([]byte, max(int(end), min(len(rest), allocatedBytes)))
		}
		copy(buffer, rest[:end])
		decoded := &storage[0]
		storage = storage[1:]
		*decoded = candidate{Key: buffer[:keyEnd:keyEnd], Entry: wireEntry{
			Timestamp: int64(order.Uint64(header[offsetTimestamp:])), Origin: order.Uint64(header[offsetOrigin:]),
			Arrival: int64(order.Uint64(header[offsetArrival:])), Position: order.Uint32(header[offsetPosition:]),
			Occurrence: order.Uint32(header[offsetOccurrence:]), Level: model.Level(header[offsetLevel]),
			ResendDelay: int64(order.Uint64(header[offsetResendDelay:])),
			Line:        buffer[keyEnd:lineEnd:lineEnd], Metadata: buffer[lineEnd:end:end],
		}}
		*l = append(*l, decoded)
		decoded.Key = (*l)[keyIndex].Key
		rest = rest[end:]
		buffer = buffer[end:]
	}
	return nil
}
