package block

import (
	"encoding/binary"
	"slices"

	"ringlog/internal/block/frame"
	"ringlog/internal/block/shred"
	"ringlog/internal/envelope"
)

// A query on one field needs a few percent of a shredded section. A large section therefore also has a checksum for each
// page. These follow the directory, whose own checksum binds them to the tenant and the block.
const (
	pageBytes         = 4 << 10
	pageChecksumBytes = 4
	minPagedBytes     = 4 * pageBytes
	// readOverheadBytes is the cost of one local read, as the bytes that could be copied and verified in its time.
	readOverheadBytes = 2 * pageBytes
	// frameContentOffset skips the version of a frame.
	frameContentOffset = 1
)

// countPages returns the number of page checksums of a section.
func countPages(sectionBytes int) int {
	if sectionBytes < minPagedBytes {
		return 0
	}
	return (sectionBytes + pageBytes - 1) / pageBytes
}

// appendPageChecksums appends those of all sections but the directory.
func appendPageChecksums(dst []byte, sections *shred.Sections) []byte {
	for _, section := range sections[shred.SectionDirectory+1:] {
		for page := range countPages(len(section)) {
			dst = binary.LittleEndian.AppendUint32(dst, envelope.Checksum(section[page*pageBytes:min((page+1)*pageBytes, len(section))]))
		}
	}
	return dst
}

// pagedSection is a section of the open block of a shredReader.
type pagedSection struct {
	// content is the extent of the frame without its version and checksum.
	content   Extent
	checksums []byte
	// spentBytes is the cost of the reads of its pages so far.
	spentBytes int64
}

// cutPageChecksums sets s.sections, and returns the content of the directory frame without the page checksums.
func (s *shredReader) cutPageChecksums(content []byte) (directory []byte, _ error) {
	for section := shred.SectionCount - 1; section > shred.SectionDirectory; section-- {
		extent := s.block.info.getExtent(s.firstFrame + frameKind(section))
		extent = Extent{extent.Offset + frameContentOffset, extent.Length - frame.MinBytes}
		start := len(content) - pageChecksumBytes*countPages(int(extent.Length))
		if start < 0 {
			return nil, newCorruptionError("the directory lacks the page checksums of section %d", section)
		}
		s.sections[section] = pagedSection{content: extent, checksums: content[start:]}
		content = content[:start]
	}
	return content, nil
}

// ReadRange implements shred.Source. It reads pages of a local frame, until they have cost half as much as the whole frame.
func (s *shredReader) ReadRange(section shred.Section, offset, length int) ([]byte, error) {
	source, isBatch := s.block.source.(*batchSource)
	paged := &s.sections[section]
	start := int64(offset) / pageBytes * pageBytes
	end := min((int64(offset+length)+pageBytes-1)/pageBytes*pageBytes, paged.content.Length)
	paged.spentBytes += readOverheadBytes + end - start
	if !isBatch || !source.isUnreadLocal(s.block.Block, s.firstFrame+frameKind(section)) || len(paged.checksums) == 0 ||
		paged.spentBytes > paged.content.Length/2 || int64(offset+length) > end {
		return nil, nil
	}
	data, err := source.local.readExtent(source.fetch, Extent{paged.content.Offset + start, end - start})
	if err != nil {
		return nil, err
	}
	checksums := paged.checksums[start/pageBytes*pageChecksumBytes:]
	for page := range slices.Chunk(data, pageBytes) {
		if actual, expected := envelope.Checksum(page), binary.LittleEndian.Uint32(checksums); actual != expected {
			return nil, newCorruptionError("a page of section %d has the checksum %08x, expected %08x", section, actual, expected)
		}
		checksums = checksums[pageChecksumBytes:]
	}
	return data[offset-int(start):][:length:length], nil
}
