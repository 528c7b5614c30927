// Package summary counts the entries of an object by time, level and labels, without reading its blocks.
//
// A summary has one or more parts for each service. The streams of a service are merged into groups by omitting the labels with the
// most values, and a series is a group and a level. The service's entries are sorted by time and cut into pages. The
// directory has the time range of each page and its count for each series, so a page that lies between two step edges
// costs no read. Pages end at round times, where dashboards put their step edges.
//
// A page that an edge cuts needs the timestamp and the series of each entry. They take about 3 bytes, so only the
// summaries of recent data store them. Whatever a summary cannot answer is counted from the heads of the blocks.
// docs/formats/summary.md specifies the format.
package summary

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"ringlog/internal/block/frame"
	"ringlog/internal/envelope"
	"ringlog/internal/model"
)

const (
	// HeaderBytes is the size of the length of the directory, with which a summary starts.
	HeaderBytes = 4

	maxPageEntries = 4096
	// A series code is the index of a group in its service times levelCount, plus a level. It has seriesBits bits.
	maxGroups  = 256
	levelCount = int(model.LevelCount)
	seriesBits = 11
	// maxCounts is the limit on the number of counts in a directory.
	maxCounts = 1 << 26
	// anyName, which is no valid label name, replaces a list of names that is too long.
	anyName = "*"
)

// Summary is a decoded directory. It is immutable.
type Summary struct {
	seed uint32
	// omittedLabels and metadataNames hold a list of names for each service, each name followed by model.KeySeparator.
	omittedLabels, metadataNames frame.Strings
	// Service i has the groups from groupOffsets[i] to groupOffsets[i+1], and likewise the series and the pages.
	groupOffsets, seriesOffsets, pageOffsets []uint32
	// serviceHashes lets a query pass over other services without a cache miss for each. It is not stored.
	serviceHashes []uint64
	// groupKeys holds stream keys without the omitted labels.
	groupKeys   frame.Strings
	seriesCodes []int64
	// The timestamps of page i are from pageStarts[i] to pageStarts[i]+pageDurations[i].
	pageStarts, pageDurations []int64
	// counts holds, for each page in order, the number of entries of each series of its service.
	counts []int64
	// frameOffsets locates the frame of each page, relative to directoryEnd. A page without timestamps has no frame.
	frameOffsets []uint32
	directoryEnd int64
	// isOmitted means that the directory exceeded the limit of Parse. No other field is set.
	isOmitted bool
}

// getSeed returns the value that binds the checksums of a summary to its section.
func getSeed(section model.Section) uint32 {
	return envelope.Checksum(fmt.Appendf(nil, "%s %d %d", section.Tenant, section.TimeRange.Min, section.RawBytes))
}

// GetDirectoryEnd returns the size of the header and the directory of the summary that starts with header.
func GetDirectoryEnd(header []byte) int64 {
	if len(header) < HeaderBytes {
		return HeaderBytes
	}
	return HeaderBytes + int64(binary.LittleEndian.Uint32(header))
}

func (s *Summary) appendDirectory(dst []byte, encoder *frame.Encoder) []byte {
	start := len(dst) + HeaderBytes
	encoder.Begin(binary.LittleEndian.AppendUint32(dst, 0), frame.CodecZstd)
	encoder.WriteCount(s.omittedLabels.Len())
	encoder.WriteStrings(&s.omittedLabels)
	encoder.WriteStrings(&s.metadataNames)
	encoder.WriteOffsets(s.groupOffsets)
	encoder.WriteOffsets(s.seriesOffsets)
	encoder.WriteOffsets(s.pageOffsets)
	encoder.WriteStrings(&s.groupKeys)
	encoder.WriteColumn(s.seriesCodes)
	encoder.WriteColumn(s.pageStarts)
	encoder.WriteColumn(s.pageDurations)
	encoder.WriteOffsets(s.frameOffsets)
	encoder.WriteCount(len(s.counts))
	encoder.WriteColumn(s.counts)
	dst = encoder.End()
	frame.ApplySeed(dst[start:], s.seed)
	binary.LittleEndian.PutUint32(dst[start-HeaderBytes:], uint32(len(dst)-start))
	return dst
}

// Parse decodes the summary of section from data, which holds at least its first GetDirectoryEnd bytes. It does not
// retain data. If the names and keys of the directory need more than maxBytes of memory, the result answers no query.
func Parse(section model.Section, data []byte, maxBytes int64) (*Summary, error) {
	s := &Summary{seed: getSeed(section), directoryEnd: GetDirectoryEnd(data)}
	if s.directoryEnd > int64(len(data)) {
		return nil, fmt.Errorf("%w: summary has %d bytes, but its directory ends at %d", frame.ErrCorrupt, len(data), s.directoryEnd)
	}
	var decoder frame.Decoder
	decoder.BeginVersion(data[HeaderBytes:s.directoryEnd], frame.Version, s.seed)
	limit := int(min(section.EntryCount, maxCounts))
	serviceCount := decoder.ReadCount(limit)
	remainingBytes := min(maxBytes, frame.MaxFieldBytes)
	if !decoder.ReadStringsWithin(&s.omittedLabels, serviceCount, &remainingBytes) ||
		!decoder.ReadStringsWithin(&s.metadataNames, serviceCount, &remainingBytes) {
		return &Summary{isOmitted: true}, nil
	}
	s.groupOffsets = decoder.ReadOffsets(nil, serviceCount, limit)
	s.seriesOffsets = decoder.ReadOffsets(nil, serviceCount, limit)
	s.pageOffsets = decoder.ReadOffsets(nil, serviceCount, limit)
	if !decoder.ReadStringsWithin(&s.groupKeys, int(s.groupOffsets[serviceCount]), &remainingBytes) {
		return &Summary{isOmitted: true}, nil
	}
	s.seriesCodes = decoder.ReadColumn(nil, int(s.seriesOffsets[serviceCount]))
	pageCount := int(s.pageOffsets[serviceCount])
	s.pageStarts = decoder.ReadColumn(nil, pageCount)
	s.pageDurations = decoder.ReadColumn(nil, pageCount)
	s.frameOffsets = decoder.ReadOffsets(nil, pageCount, 1<<31-1)
	s.counts = decoder.ReadColumn(nil, decoder.ReadCount(min(pageCount<<seriesBits, maxCounts)))
	if decoder.Err() == nil && !s.isConsistent(section.EntryCount) {
		decoder.Failf("the series and counts do not match the groups, the pages and the %d entries", section.EntryCount)
	}
	if err := decoder.End(); err != nil {
		return nil, fmt.Errorf("summary directory: %w", err)
	}
	s.serviceHashes = make([]uint64, serviceCount)
	for service := range s.serviceHashes {
		s.serviceHashes[service] = xxh3.Hash(getService(s.getGroupKey(service, 0)))
	}
	return s, nil
}

func (s *Summary) isConsistent(entryCount int64) bool {
	expectedLength := 0
	for service := range s.omittedLabels.Len() {
		codes := s.getSeriesCodes(service)
		groupCount := int(s.groupOffsets[service+1] - s.groupOffsets[service])
		for _, code := range codes {
			if uint64(code) >= uint64(groupCount*levelCount) {
				return false
			}
		}
		if len(codes) == 0 {
			return false
		}
		expectedLength += len(codes) * int(s.pageOffsets[service+1]-s.pageOffsets[service])
	}
	for _, count := range s.counts {
		if uint64(count) > maxPageEntries {
			return false
		}
		entryCount -= count
	}
	return len(s.counts) == expectedLength && entryCount == 0
}

func (s *Summary) getSeriesCodes(service int) []int64 {
	return s.seriesCodes[s.seriesOffsets[service]:s.seriesOffsets[service+1]]
}

// GetMemoryBytes returns the approximate size of s.
func (s *Summary) GetMemoryBytes() int64 {
	const structBytes, serviceBytes, pageBytes = 512, 28, 20
	return int64(structBytes + s.omittedLabels.Size() + s.metadataNames.Size() + serviceBytes*s.omittedLabels.Len() +
		s.groupKeys.Size() + 4*s.groupKeys.Len() + pageBytes*len(s.pageStarts) + 8*(len(s.seriesCodes)+len(s.counts)))
}
