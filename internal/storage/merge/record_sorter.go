package merge

import (
	"cmp"
	"slices"
	"strings"

	"ringlog/internal/block"
	"ringlog/internal/memory/bufferpool"
	"ringlog/internal/model"
	"ringlog/internal/storage/probe"
)

const (
	// sortedEntryBytes is the memory of an entry without its text, and sortedStreamBytes that of a stream without its key.
	sortedEntryBytes  = 112
	sortedStreamBytes = 64
	// assumedStreamBytes is an entry's share of its stream in an estimate.
	assumedStreamBytes = 48
	sorterChunkBytes   = 1 << 20
	// A run ends at sortedRunBytes, so that its entries stay in the CPU cache.
	sortedRunBytes = 256 << 10
)

func estimateSorterMemory(rawBytes, entryCount int64) int64 {
	return rawBytes + entryCount*(sortedEntryBytes+assumedStreamBytes)
}

// recordSorter sorts the entries of many records as block.Merge would. It copies the selected entries of one block at a time, so its
// memory follows the selection. A merge would hold a decoded block of every record.
type recordSorter struct {
	entries []model.Entry
	// entryStreams holds the index in streams, before sortStreams, for each of entries.
	entryStreams  []uint32
	streams       []sortedStream
	streamIndexes map[string]uint32
	// chunks holds the lines and the metadata.
	chunks                [][]byte
	memoryBytes, keyBytes int64

	key            model.StreamKey
	duplicateCount int64
}

type sortedStream struct {
	key        string
	entryCount uint32
	indexes    []uint32
}

func newRecordSorter(entryCount int64) *recordSorter {
	return &recordSorter{
		entries: make([]model.Entry, 0, entryCount), entryStreams: make([]uint32, 0, entryCount),
		// A growing map would hash each key again, after it has left the CPU cache.
		streamIndexes: make(map[string]uint32, entryCount/2),
	}
}

// addRows copies the selected rows.
func (s *recordSorter) addRows(rows *block.Rows) error {
	if err := rows.Load(probe.EntryParts); err != nil {
		return err
	}
	for _, span := range rows.Spans {
		s.key = rows.AppendKey(s.key[:0], span.Stream)
		stream, isKnown := s.streamIndexes[string(s.key)]
		if !isKnown {
			stream = uint32(len(s.streams))
			s.streams = append(s.streams, sortedStream{key: string(s.key)})
			s.streamIndexes[s.streams[stream].key] = stream
			s.keyBytes += int64(len(s.key))
			s.memoryBytes += int64(len(s.key)) + sortedStreamBytes
		}
		s.streams[stream].entryCount += span.To - span.From
		for row := span.From; row < span.To; row++ {
			entry := rows.GetEntry(row)
			entry.Line, entry.Metadata = s.copyBytes(entry.Line), s.copyBytes(entry.Metadata)
			s.entries, s.entryStreams = append(s.entries, entry), append(s.entryStreams, stream)
			s.memoryBytes += int64(len(entry.Line)+len(entry.Metadata)) + sortedEntryBytes
		}
	}
	return nil
}

func (s *recordSorter) copyBytes(data []byte) []byte {
	if len(data) == 0 {
		return nil
	}
	if last := len(s.chunks) - 1; last < 0 || len(data) > cap(s.chunks[last])-len(s.chunks[last]) {
		if len(data) > sorterChunkBytes/16 {
			return slices.Clone(data)
		}
		s.chunks = append(s.chunks, bufferpool.Get(sorterChunkBytes))
	}
	chunk := &s.chunks[len(s.chunks)-1]
	*chunk = append(*chunk, data...)
	return slices.Clip((*chunk)[len(*chunk)-len(data):])
}

// sortStreams must follow the last addRows.
func (s *recordSorter) sortStreams() {
	indexes := make([]uint32, len(s.entries))
	for index := range s.streams {
		stream := &s.streams[index]
		stream.indexes, indexes = indexes[:0], indexes[stream.entryCount:]
	}
	for index, stream := range s.entryStreams {
		s.streams[stream].indexes = append(s.streams[stream].indexes, uint32(index))
	}
	s.entryStreams, s.streamIndexes = nil, nil
	slices.SortFunc(s.streams, func(a, b sortedStream) int { return strings.Compare(a.key, b.key) })
}

// sortEntries returns, in the memory of indexes, the distinct entries of one stream in the order of model.CompareEntries.
func (s *recordSorter) sortEntries(indexes []uint32) []uint32 {
	compareEntries := func(a, b uint32) int { return model.CompareEntries(&s.entries[a], &s.entries[b]) }
	slices.SortFunc(indexes, func(a, b uint32) int {
		if order := cmp.Compare(s.entries[a].Timestamp, s.entries[b].Timestamp); order != 0 {
			return order
		}
		return cmp.Or(probe.CompareIdentities(&s.entries[a], &s.entries[b]), compareEntries(a, b))
	})
	distinct, hasTies := indexes[:1], false
	for _, index := range indexes[1:] {
		if kept, entry := &s.entries[distinct[len(distinct)-1]], &s.entries[index]; kept.HasSameIdentity(entry) {
			kept.MergeCopy(entry)
			s.duplicateCount++
		} else {
			distinct, hasTies = append(distinct, index), hasTies || kept.Timestamp == entry.Timestamp
		}
	}
	if hasTies {
		slices.SortFunc(distinct, compareEntries)
	}
	return distinct
}

func (s *recordSorter) Close() {
	for _, chunk := range s.chunks {
		bufferpool.Put(chunk)
	}
	*s = recordSorter{}
}
