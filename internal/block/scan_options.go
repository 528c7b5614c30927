package block

import (
	"ringlog/internal/model"
	"ringlog/internal/textsearch"
)

// LineFilter selects lines in a whole decompressed block, before entries are built.
type LineFilter interface {
	// FilterLines sets keep[i] to false if line i, which is lines[offsets[i]:offsets[i+1]], does not pass. The lines
	// have no separator, and len(offsets) is len(keep)+1. An element of keep that is false on entry must stay false,
	// and the bytes of its line are unspecified. The result for a line must depend only on its bytes.
	FilterLines(lines []byte, offsets []uint32, keep []bool)
	// Requirement is empty, or holds for exactly the lines that pass. It decides split lines without decoding them.
	Requirement() textsearch.Requirement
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
	// ParsedLabelFilter, if not nil, replaces LineFilter in each block whose selected entries have no metadata, and whose
	// selected streams lack the label ParsedLabel. It only saves work: the caller must drop what it would have dropped.
	ParsedLabelFilter LineFilter
	ParsedLabel       string
	// SkipLines and SkipMetadata leave Entry.Line and Entry.Metadata nil. With both set and no LineFilter, a body is
	// read only to decide whether entries with equal timestamps are duplicates.
	SkipLines, SkipMetadata bool
	// SkipIdentity leaves Arrival, Origin, Position and Occurrence 0. Order and deduplication do not change.
	SkipIdentity bool
	// OnDuplicate, if not nil, is called with each copy that Merge drops, before Next returns the entry that it kept.
	OnDuplicate func(key model.StreamKey, entry *model.Entry)
}

// getEntryParts returns the parts that returned entries include.
func (o *ScanOptions) getEntryParts() (parts entryParts) {
	if !o.SkipLines {
		parts |= partLines
	}
	if !o.SkipMetadata {
		parts |= partMetadata
	}
	if !o.SkipIdentity {
		parts |= partIdentity
	}
	return parts
}

// NeedsBodies reports whether a scan with these options reads the body of each block that has a selected entry.
func (o *ScanOptions) NeedsBodies() bool {
	return o.LineFilter != nil || !o.SkipLines || !o.SkipMetadata
}

// selectsAll reports whether the options select every field of every entry of a block.
func (o *ScanOptions) selectsAll(info *Info) bool {
	return len(o.Selector) == 0 && o.LineFilter == nil && o.getEntryParts() == bodyParts|partIdentity &&
		o.TimeRange.ContainsRange(info.TimeRange) &&
		o.KeyRange.Contains(info.FirstKey) && o.KeyRange.Contains(info.LastKey)
}

// Stats counts the work of a scan.
type Stats struct {
	// LinesProcessed and BytesProcessed count the entries of the selected streams and time range and their raw bytes,
	// before the line filter and deduplication.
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
			entry.Arrival, entry.Origin, entry.Position, entry.Occurrence = 0, 0, 0, 0
		}
	}
}
