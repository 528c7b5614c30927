package block

import (
	"slices"

	"ringlog/internal/block/shred"
	"ringlog/internal/model"
	"ringlog/internal/textsearch"
)

// LineFilter selects lines in a whole decompressed block, before entries are built.
type LineFilter interface {
	// FilterLines sets keep[i] to false if line i, which is lines[offsets[i]:offsets[i+1]], does not pass. The lines
	// have no separator, and len(offsets) is len(keep)+1. An element of keep that is false on entry must stay false,
	// and the bytes of its line are unspecified. The result for a line must depend only on its bytes.
	FilterLines(lines []byte, offsets []uint32, keep []bool)
	// Requirement is empty, or holds for exactly the lines that pass. It decides shredded lines without decoding them.
	Requirement() textsearch.Requirement
}

// RequiredLabel is a label that must have one of Values, which are sorted. There is at least one.
type RequiredLabel struct {
	Name   string
	Values []string
}

// GetMinValueBytes returns the length of the shortest value.
func (l RequiredLabel) GetMinValueBytes() int {
	return len(slices.MinFunc(l.Values, func(a, b string) int { return len(a) - len(b) }))
}

// getRequirement returns the requirement of a text that contains a value.
func (l RequiredLabel) getRequirement() textsearch.Requirement {
	literals := make([]*textsearch.Literal, len(l.Values))
	for index, value := range l.Values {
		literals[index] = textsearch.NewLiteral(value)
	}
	return textsearch.NewClause(literals...).Requirement()
}

// ScanOptions selects entries and their fields.
type ScanOptions struct {
	// Selector and KeyRange select streams. Their zero values select all.
	Selector model.Selector
	KeyRange KeyRange
	// TimeRange selects entries. Use model.AllTime to select all.
	TimeRange model.TimeRange
	// LineFilter, if not nil, selects entries by their lines.
	LineFilter LineFilter
	// Exclusions deselects deleted entries.
	Exclusions Exclusions
	// KeptRows, if not nil, is the known result of Exclusions for each row of the only block that is scanned.
	KeptRows []bool
	// SkipLines and SkipMetadata leave Entry.Line and Entry.Metadata nil. With both set and no LineFilter, a body is
	// read only to decide whether entries with equal timestamps are duplicates.
	SkipLines, SkipMetadata bool
	// SkipIdentity leaves Arrival, ResendDelay, Origin, Position and Occurrence 0. Order and deduplication do not change.
	SkipIdentity bool
	// SkipTimes, together with SkipIdentity, lets a Scanner leave Rows.Timestamps and Rows.Levels to Rows.Load.
	SkipTimes bool
	// MetadataEquals lets a Scanner skip entries in which one of these labels is neither a stream label nor metadata.
	// It only saves work: the caller must drop the entries that lack a label.
	MetadataEquals []RequiredLabel
	// Timestamps, if not nil, lets a Scanner skip the blocks that have none of them. It only saves work too.
	Timestamps *TimestampSet
	// ParsedLabel, if not nil, lets Scanner.ScanBlocks skip blocks in the same way.
	ParsedLabel *ParsedLabelTest
	// NeedsSizes, NeedsFields and MetadataColumns predict that the visitor of a Scanner loads PartSizes, reads fields of
	// the lines, or reads these metadata columns. Like the Skip fields, they choose the frames that a Scanner fetches in
	// advance. Any other frame costs a round trip when it is needed.
	NeedsSizes, NeedsFields bool
	MetadataColumns         []string
	// Checkpoint, if not nil, is called before each block and during long decoding. Its error ends the scan.
	Checkpoint func() error
	// FindLocal, if not nil, lets Scanner.ScanBlocks read one field by page, in under a tenth of a block's bytes.
	FindLocal FindLocalFunc
	// Bitmaps, LineCache and Sketches, if not nil, serve Scanner.ScanBlocks.
	Bitmaps   BitmapCache
	Sketches  SketchCache
	LineCache LineCache
	// UsesCachedMatches takes the results of LineFilter from Bitmaps. Any other scan only adds its results.
	UsesCachedMatches bool
	// MaxKeyBytes, if positive, is the limit on Iterator.GetKeyBytes in a Merge of more than MinMergeSources sources.
	MaxKeyBytes int64
	// HasOneKey means that KeyRange holds only its From. A Merge near MaxKeyBytes then releases the keys of the blocks that it opens.
	HasOneKey bool
	// OnDuplicate, if not nil, is called with each copy that Merge drops.
	OnDuplicate func(key model.StreamKey, entry *model.Entry)
}

// getEntryParts returns the parts that returned entries include.
func (o *ScanOptions) getEntryParts() (parts Parts) {
	if !o.SkipLines {
		parts |= PartLines
	}
	if !o.SkipMetadata {
		parts |= PartMetadata
	}
	if !o.SkipIdentity {
		parts |= PartIdentity
	}
	return parts
}

// getRequirement returns the requirement of the line filter, or nil.
func (o *ScanOptions) getRequirement() textsearch.Requirement {
	if o.LineFilter == nil {
		return nil
	}
	return o.LineFilter.Requirement()
}

// getVisitFrames returns the frames that a Scanner expects to read of a block that passed its prefilter.
func (o *ScanOptions) getVisitFrames() frameSet {
	frames := 1<<frameHead | o.getEntryParts().getFrames()
	if o.NeedsSizes {
		frames |= 1 << frameSizes
	}
	if o.LineFilter != nil {
		frames |= 1 << frameLines
		if len(o.getRequirement()) == 0 {
			frames |= PartLines.getFrames()
		}
	}
	if o.NeedsFields {
		frames |= 1<<frameLines | frameSet(shred.FieldSections)<<firstLineFrame
	}
	if len(o.MetadataColumns) > 0 {
		frames |= 1<<frameMetadata | frameSet(shred.FieldSections)<<firstMetadataFrame
	}
	return frames
}

// getMergeFrames returns the frames that Merge expects to read of a block.
func (o *ScanOptions) getMergeFrames() frameSet {
	if o.NeedsBodies() {
		return allFrames
	}
	return headFrames
}

// NeedsBodies reports whether a scan with these options reads the body of each block that has a selected entry.
func (o *ScanOptions) NeedsBodies() bool {
	return o.LineFilter != nil || !o.SkipLines || !o.SkipMetadata
}

// selectsAll reports whether the options select every field of every entry of a block.
func (o *ScanOptions) selectsAll(info *Info) bool {
	return len(o.Selector) == 0 && o.LineFilter == nil && o.getEntryParts() == bodyParts|PartIdentity &&
		o.TimeRange.ContainsRange(info.TimeRange) && !o.Exclusions.Overlaps(info.TimeRange) &&
		o.KeyRange.Contains(info.FirstKey) && o.KeyRange.Contains(info.LastKey)
}

// Stats counts the work of a scan.
type Stats struct {
	// LinesProcessed counts the entries of the selected streams and time range, before the line filter and deduplication.
	// BytesProcessed counts their raw bytes, except in the blocks of which a Scanner has read no lines and no metadata. A block
	// that the prefilter excludes adds all entries, but only the stored frames that were read. One that a cache excludes adds nothing.
	LinesProcessed, BytesProcessed int64
	// Duplicates is the number of entries that were dropped as copies of another.
	Duplicates int64
	// HeadsDecoded and BodiesDecoded count decompressions. BlocksCopied counts blocks that ObjectWriter.WriteFrom
	// copied without decompressing their bodies.
	HeadsDecoded, BodiesDecoded, BlocksCopied int64
}

// clearSkippedFields resets the fields that the options skip, but that were decoded to compare entries.
func (o *ScanOptions) clearSkippedFields(entries []model.Entry) {
	for i := range entries {
		entry := &entries[i]
		if o.SkipLines {
			entry.Line = nil
		}
		if o.SkipMetadata {
			entry.Metadata = nil
		}
		if o.SkipIdentity {
			entry.Arrival, entry.ResendDelay, entry.Origin, entry.Position, entry.Occurrence = 0, 0, 0, 0, 0
		}
	}
}
