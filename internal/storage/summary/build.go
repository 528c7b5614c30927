package summary

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/block/frame"
	"ringlog/internal/model"
)

const (
	// entriesPerCount is the least mean number of entries for each count of the directory, which bounds its size.
	entriesPerCount = 16
	// pageOverheadCounts is the size of a page's time range, in counts.
	pageOverheadCounts = 12
	// streamOverheadBytes is the memory of a stream's codes in groupStreams, and entryBytes that of an element of entries.
	streamOverheadBytes, entryBytes = 2 * maxListedNames, 8
	// maxPooledBytes is the memory of a part above which a builder is not reused.
	maxPooledBytes = 8 << 20
)

var errTooLarge = errors.New("the summary exceeds its memory limit")

// pageWidths holds the durations at whose multiples pages may end. The usual steps are multiples of them.
var pageWidths = [...]time.Duration{time.Second, 5 * time.Second, 10 * time.Second, time.Minute, 5 * time.Minute, time.Hour, 24 * time.Hour}

// builder collects one part at a time: a service, or as many of its streams as fit in maxBytes.
type builder struct {
	summary        *Summary
	withTimestamps bool
	maxBytes       int64
	// peakBytes is the memory of the largest part, for which the buffers keep their capacity.
	peakBytes int64
	// origin is the first timestamp of the section.
	origin  int64
	encoder frame.Encoder
	frames  []byte

	// The streams of the current service. Stream i has the entries up to entryEnds[i]. A stream may repeat.
	keys      frame.Strings
	entryEnds []int
	// entries holds the distance of each timestamp from origin, followed by seriesBits bits. They hold the level, and
	// the series code once the groups are known.
	entries       []uint64
	metadataNames map[string]bool

	deltas, seriesIndexes []int64
}

var builders = sync.Pool{New: func() any { return &builder{metadataNames: map[string]bool{}} }}

// Build appends the summary of section to dst. It reads the index and the heads. withTimestamps lets the summary answer
// for any step edges. A section that spans over 100 days, or whose directory would need more than maxBytes of memory, gets no
// summary. The streams that it groups at once take at most maxBytes too.
func Build(dst []byte, section model.Section, read block.ReadFunc, withTimestamps bool, maxBytes int64) ([]byte, error) {
	if uint64(section.TimeRange.Max-section.TimeRange.Min)>>(64-seriesBits) != 0 {
		return dst, nil
	}
	blocks, err := block.ReadBlockList(section, read)
	if err != nil {
		return nil, err
	}
	refs := make([]block.Ref, len(blocks))
	for index := range blocks {
		refs[index].Info = &blocks[index]
	}
	b := builders.Get().(*builder)
	b.summary = &Summary{
		seed: getSeed(section), groupOffsets: []uint32{0}, seriesOffsets: []uint32{0}, pageOffsets: []uint32{0}, frameOffsets: []uint32{0},
	}
	b.withTimestamps = withTimestamps
	b.maxBytes = maxBytes
	b.origin = section.TimeRange.Min
	b.frames = b.frames[:0]

	scanner := block.NewScanner(block.ScanOptions{TimeRange: model.AllTime, SkipLines: true, SkipMetadata: true, SkipIdentity: true})
	defer scanner.Close()
	err = scanner.ScanBlocks(refs, block.NewFetchFunc(func(string) block.ReadFunc { return read }), b.addRows)
	if err == nil {
		err = b.finishService()
	}
	if errors.Is(err, errTooLarge) {
		return dst, nil
	} else if err != nil {
		return nil, err
	}
	start := len(dst)
	dst = append(b.summary.appendDirectory(dst, &b.encoder), b.frames...)
	b.summary = nil
	if b.peakBytes <= maxPooledBytes {
		builders.Put(b)
	}
	if _, err := Parse(section, dst[start:], frame.MaxFieldBytes); err != nil {
		// The message must not wrap ErrCorrupt, which would blame the input.
		return nil, fmt.Errorf("verification of the encoded summary failed: %s", err.Error())
	}
	return dst, nil
}

func getService(key model.StreamKey) []byte {
	return key[:max(bytes.IndexByte(key, model.KeySeparator), 0)]
}

func (b *builder) getPartBytes() int64 {
	return int64(b.keys.Size() + streamOverheadBytes*b.keys.Len() + entryBytes*len(b.entries))
}

func (b *builder) addRows(rows *block.Rows) error {
	var key model.StreamKey
	for index, span := range rows.Spans {
		key = rows.AppendKey(key[:0], span.Stream)
		if b.keys.Len() > 0 && (b.getPartBytes() >= b.maxBytes || !bytes.Equal(getService(key), getService(b.keys.Get(0)))) {
			if err := b.finishService(); err != nil {
				return err
			}
		}
		if index == 0 || b.keys.Len() == 0 {
			b.addMetadataNames(rows)
		}
		for row := span.From; row < span.To; row++ {
			b.entries = append(b.entries, uint64(rows.Timestamps[row]-b.origin)<<seriesBits|uint64(rows.Levels[row]))
		}
		b.keys.Append(key)
		b.entryEnds = append(b.entryEnds, len(b.entries))
	}
	return nil
}

func (b *builder) addMetadataNames(rows *block.Rows) {
	names, isComplete := rows.ListMetadataNames()
	if !isComplete || names.Len() > maxListedNames {
		b.metadataNames[anyName] = true
		return
	}
	for index := range names.Len() {
		b.metadataNames[string(names.Get(index))] = true
	}
}

func encodeNames(names []string) (list []byte) {
	if len(names) > maxListedNames {
		names = []string{anyName}
	}
	slices.Sort(names)
	for _, name := range names {
		list = append(append(list, name...), model.KeySeparator)
	}
	return list
}

// finishService adds the current part to the summary. Its only error is errTooLarge.
func (b *builder) finishService() error {
	if b.keys.Len() == 0 {
		return nil
	}
	b.peakBytes = max(b.peakBytes, b.getPartBytes())
	s := b.summary
	groups, omittedLabels := groupStreams(&b.keys, len(b.entries), &s.groupKeys)
	s.omittedLabels.Append(encodeNames(omittedLabels))
	s.metadataNames.Append(encodeNames(slices.Collect(maps.Keys(b.metadataNames))))

	isUsed := make([]bool, levelCount*(int(slices.Max(groups))+1))
	start := 0
	for stream, end := range b.entryEnds {
		for index := start; index < end; index++ {
			b.entries[index] += uint64(groups[stream]) * uint64(levelCount)
			isUsed[getSeriesCode(b.entries[index])] = true
		}
		start = end
	}
	indexesByCode := make([]int64, len(isUsed))
	seriesCount := 0
	for code := range isUsed {
		if isUsed[code] {
			indexesByCode[code] = int64(seriesCount)
			s.seriesCodes = append(s.seriesCodes, int64(code))
			seriesCount++
		}
	}

	slices.Sort(b.entries)
	for _, page := range b.cutPages(len(b.entries) / entriesPerCount / (seriesCount + pageOverheadCounts)) {
		b.addPage(page, indexesByCode, seriesCount)
	}
	s.groupOffsets = append(s.groupOffsets, uint32(s.groupKeys.Len()))
	s.seriesOffsets = append(s.seriesOffsets, uint32(len(s.seriesCodes)))
	s.pageOffsets = append(s.pageOffsets, uint32(len(s.pageStarts)))

	b.keys.Reset()
	b.entryEnds = b.entryEnds[:0]
	b.entries = b.entries[:0]
	clear(b.metadataNames)
	if s.GetMemoryBytes() > b.maxBytes || len(s.counts) > maxCounts {
		return errTooLarge
	}
	return nil
}

func getSeriesCode(entry uint64) uint64 { return entry & (1<<seriesBits - 1) }

func (b *builder) getTimestamp(entry uint64) int64 { return b.origin + int64(entry>>seriesBits) }

// cutPages cuts the sorted entries at the smallest of pageWidths that gives at most maxIntervals non-empty intervals.
func (b *builder) cutPages(maxIntervals int) [][]uint64 {
	for _, width := range pageWidths {
		var pages [][]uint64
		entries := b.entries
		for count := 0; count < maxIntervals && len(entries) > 0; count++ {
			// The window of a step includes its end, and so does a page.
			remaining := (int64(width) - b.getTimestamp(entries[0])%int64(width)) % int64(width)
			length, _ := slices.BinarySearchFunc(entries, entries[0]>>seriesBits+uint64(remaining), func(entry, last uint64) int {
				if entry>>seriesBits <= last {
					return -1
				}
				return 1
			})
			pages = slices.AppendSeq(pages, slices.Chunk(entries[:length], maxPageEntries))
			entries = entries[length:]
		}
		if len(entries) == 0 {
			return pages
		}
	}
	return slices.Collect(slices.Chunk(b.entries, maxPageEntries))
}

func (b *builder) addPage(entries []uint64, indexesByCode []int64, seriesCount int) {
	s := b.summary
	s.counts = append(s.counts, make([]int64, seriesCount)...)
	counts := s.counts[len(s.counts)-seriesCount:]
	b.deltas = b.deltas[:0]
	b.seriesIndexes = b.seriesIndexes[:0]
	first := b.getTimestamp(entries[0])
	previous := first
	for _, entry := range entries {
		index := indexesByCode[getSeriesCode(entry)]
		counts[index]++
		b.seriesIndexes = append(b.seriesIndexes, index)
		b.deltas = append(b.deltas, b.getTimestamp(entry)-previous)
		previous = b.getTimestamp(entry)
	}
	if b.withTimestamps {
		b.appendPageFrame(len(s.pageStarts))
	}
	s.pageStarts = append(s.pageStarts, first)
	s.pageDurations = append(s.pageDurations, previous-first)
	s.frameOffsets = append(s.frameOffsets, uint32(len(b.frames)))
}

func (b *builder) appendPageFrame(page int) {
	unit := int64(time.Second)
	for index := 0; index < len(b.deltas) && unit > 1; index++ {
		for b.deltas[index]%unit != 0 {
			unit /= 10
		}
	}
	for index := 0; index < len(b.deltas) && unit > 1; index++ {
		b.deltas[index] /= unit
	}
	start := len(b.frames)
	b.encoder.Begin(b.frames, frame.CodecZstd)
	b.encoder.WriteCount(int(unit))
	b.encoder.WriteCount(len(b.deltas))
	b.encoder.WriteColumn(b.deltas)
	b.encoder.WriteColumn(b.seriesIndexes)
	b.frames = b.encoder.End()
	frame.ApplySeed(b.frames[start:], b.summary.getPageSeed(page))
}
