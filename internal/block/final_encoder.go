package block

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"ringlog/internal/block/frame"
	"ringlog/internal/block/shred"
	"ringlog/internal/model"
	"ringlog/internal/sched/checkpoint"
)

// maxZstdLineBytes is the size of the lines of a final block above which zstd saves only a few percent over MinLZ.
const maxZstdLineBytes = 8 << 10

// shredder holds the large buffers that only the encoding of a shredded block needs.
type shredder struct {
	shred.Encoder
	// metadataValues holds the value of each row, column after column. pairOffsets locates the next pair of each row.
	metadataValues []shred.Span
	pairOffsets    []uint32
}

var shredders pool[shredder]

// maxShreddedLineBytes is the length above which the lines of a block are stored with zstd. Shredding and its verification
// copy a line about ten times, and a long line cannot be divided among blocks.
const maxShreddedLineBytes = 4 << 20

func hasVeryLongLine(lines *shred.Strings) bool {
	for row := 1; len(lines.Data) > maxShreddedLineBytes && row < len(lines.Offsets); row++ {
		if lines.Offsets[row]-lines.Offsets[row-1] > maxShreddedLineBytes {
			return true
		}
	}
	return false
}

// encodeFinal encodes content as CodecShred. It returns a sketch if options ask for one, and the lines are shredded.
//
// A checksum covers only the encoder's output, and the input is deleted soon after. The block is therefore decoded and
// compared with content. If the columns fail that, the block is stored with zstd, so that a bug neither alters a line
// nor stops the tenant's publishing.
func (e *blockEncoder) encodeFinal(content *blockContent, options *WriterOptions, checkpoints *checkpoint.Counter) (sketch *shred.Sketch, err error) {
	// The verification has just decoded the texts that the sketch needs.
	buildSketch := func(lines *shred.Column) (err error) {
		if options.HasSearchPrefix && len(content.lines.Data) >= options.MinPhraseFilterBytes {
			sketch, err = lines.BuildSketch(content.lines.Data)
		} else if options.HasSearchPrefix {
			sketch, err = lines.BuildSketch(nil)
		}
		return err
	}
	if err = e.encodeShredded(content, max(options.MinShreddedBytes, 1), checkpoints); err == nil {
		err = e.verifyBlock(content, checkpoints, buildSketch)
	}
	if err == nil || checkpoints.Err() != nil {
		return sketch, checkpoints.Err()
	}
	slog.Error("a block failed the verification of its columns, and is stored with zstd", "error", err)
	e.encodePlain(content, frame.CodecZstd)
	if err := e.verifyBlock(content, nil, nil); err != nil {
		// The message must not wrap ErrCorrupt, which would blame the input.
		return nil, errors.New("verification of an encoded block failed: " + err.Error())
	}
	return nil, nil
}

func (e *blockEncoder) encodeShredded(content *blockContent, minShreddedBytes int, checkpoints *checkpoint.Counter) error {
	s := shredders.getLarge()
	if content.getRawBytes() <= maxPooledBytes {
		defer shredders.putLarge(s)
	}
	s.Checkpoints = checkpoints
	defer func() { s.Checkpoints = nil }()
	e.encodeHeadFrames(content, frame.CodecZstd)
	if hasVeryLongLine(&content.lines) {
		e.compressFrame(frameLines, content.lines.Data)
	} else if !e.suitsLineColumns(content, minShreddedBytes) {
		if len(content.lines.Data) > maxZstdLineBytes {
			e.codec = frame.CodecMinLZ
		}
		e.compressFrame(frameLines, content.lines.Data)
		e.codec = frame.CodecZstd
	} else {
		s.Reset(content.timestamps)
		s.AddLines(content.lines)
		if err := e.addSections(s, firstLineFrame); err != nil {
			return err
		}
	}
	if len(content.metadata.Data) < minShreddedBytes/16 || !e.suitsMetadataColumns(content) {
		e.compressFrame(frameMetadata, content.metadata.Data)
		return nil
	}
	e.encodeNames()
	s.Reset(content.timestamps)
	s.addMetadataColumns(&content.metadata, &e.metadataNames.list)
	return e.addSections(s, firstMetadataFrame)
}

// suitsLineColumns reports whether enough lines share each shape to make up for the time of shredding. Short lines do so in
// fewer bytes, and the lines of several services in more.
func (e *blockEncoder) suitsLineColumns(content *blockContent, minShreddedBytes int) bool {
	const lineWeightBytes, maxServiceFactor = 128, 3
	size, serviceCount := len(content.lines.Data), int(e.keys.columnOffsets[1])
	return size > 0 && size+lineWeightBytes*content.lines.Len() >= minShreddedBytes*min(serviceCount, maxServiceFactor)
}

func (e *blockEncoder) addSections(s *shredder, firstFrame frameKind) error {
	sections, err := s.Finish()
	sections[shred.SectionDirectory] = appendPageChecksums(sections[shred.SectionDirectory], &sections)
	for index, section := range sections {
		if len(section) > 0 {
			e.output.BeginVersion(e.data, e.codec, shreddedFrameVersion)
			e.output.WriteRaw(section)
			e.endFrame(firstFrame + frameKind(index))
		}
	}
	return err
}

// verifyBlock reads the encoded block as a query does, and returns an error unless it equals expected. It then
// passes shredded lines to visitLines.
func (e *blockEncoder) verifyBlock(expected *blockContent, checkpoints *checkpoint.Counter, visitLines func(*shred.Column) error) error {
	info := Info{Frames: e.extents[:], EntryCount: int64(len(expected.timestamps)), RawBytes: int64(expected.getRawBytes())}
	s := NewScanner(ScanOptions{TimeRange: model.AllTime})
	defer s.Close()
	s.setCheckpoints(checkpoints)
	actual, err := s.openBlock(&recordSource{record: e.data, blocks: []Info{info}}, 0)
	if err != nil {
		return err
	}
	defer actual.release()
	if err := actual.Load(PartMetadata | PartIdentity | PartSizes); err != nil {
		return err
	}
	if column := findDifference(expected, actual); column != "" {
		return fmt.Errorf("the decoded %s differ from the input", column)
	}
	return verifyLines(&expected.lines, actual, visitLines)
}

var errLinesDiffer = errors.New("the decoded lines differ from the input")

func verifyLines(expected *shred.Strings, actual *Rows, visitLines func(*shred.Column) error) error {
	column, err := actual.OpenShredded()
	if err != nil {
		return err
	}
	if column == nil {
		if err := actual.Load(PartLines); err != nil || bytes.Equal(expected.Data, actual.lines.Data) {
			return err
		}
		return errLinesDiffer
	}
	if isEqual, err := column.CompareAll(expected); err != nil || !isEqual {
		return cmp.Or(err, errLinesDiffer)
	}
	return visitLines(column)
}

// findDifference returns the name of a column, other than the lines, in which actual differs from expected, or "".
func findDifference(expected *blockContent, actual *Rows) string {
	switch {
	case !slices.Equal(expected.streamOffsets, actual.streamOffsets) || !slices.Equal(expected.timestamps, actual.Timestamps):
		return "timestamps"
	case !slices.Equal(expected.levels, actual.Levels):
		return "levels"
	case !slices.Equal(expected.lines.Offsets, actual.lineOffsets):
		return "line lengths"
	case !bytes.Equal(expected.metadata.Data, actual.metadata.Data) || !slices.Equal(expected.metadata.Offsets, actual.metadata.Offsets) ||
		!slices.Equal(expected.metadata.Offsets, actual.metadataOffsets):
		return "metadata"
	case !slices.Equal(expected.positions, actual.positions) || !slices.Equal(expected.occurrences, actual.occurrences):
		return "positions or occurrences"
	}
	for row, expectedPush := range expected.pushes {
		if actual.getPush(uint32(row)) != expectedPush {
			return "pushes"
		}
	}
	var key []byte
	for stream := range expected.keys.Len() {
		key = actual.keys.appendKey(key[:0], stream)
		if !bytes.Equal(key, expected.keys.Get(stream)) {
			return "stream keys"
		}
	}
	return ""
}
