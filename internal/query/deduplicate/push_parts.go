package deduplicate

import (
	"encoding/binary"

	"ringlog/internal/block"
	"ringlog/internal/model"
	"ringlog/internal/storage/probe"
)

const (
	// PushPartBytes is the coordinator's memory for a PushPart.
	PushPartBytes = 64
	// A PushPart ends at a gap above maxPositionGap, which may be a record of another source. Smaller gaps do not end it, since
	// a line filter would otherwise leave a part for each entry.
	maxPositionGap = 1 << 10
)

// PushPart describes consecutive selected entries of one attempt in one source, in a cell with one key and one timestamp.
type PushPart struct {
	Origin  uint64
	Arrival int64
	// MinPosition and MaxPosition are inclusive.
	MinPosition, MaxPosition uint32
	// Sum is 0 unless AppendParts had needsSum.
	Sum model.IdentitySum
	// Source is the index of the part's source among those that the task has read.
	Source int32
}

// EncodeParts returns the fields of parts in little-endian byte order.
func EncodeParts(parts []PushPart) []byte {
	// binary.Append fails only for a type without a fixed size.
	data, _ := binary.Append(nil, binary.LittleEndian, parts)
	return data
}

// DecodeParts is the inverse of EncodeParts.
func DecodeParts(data []byte) ([]PushPart, error) {
	parts := make([]PushPart, len(data)/binary.Size(PushPart{}))
	_, err := binary.Decode(data, binary.LittleEndian, parts)
	return parts, err
}

// AppendParts appends the parts of the selected rows of source, of which there is at least one. It may extend the last of parts.
func AppendParts(parts []PushPart, rows *block.Rows, source int32, needsSum bool) ([]PushPart, error) {
	loadedParts := block.PartIdentity
	if needsSum {
		loadedParts = probe.EntryParts
	}
	if err := rows.Load(loadedParts); err != nil {
		return parts, err
	}
	var hasher model.IdentityHasher
	for _, span := range rows.Spans {
		for row := span.From; row < span.To; row++ {
			entry, last := rows.GetEntry(row), len(parts)-1
			if last < 0 || parts[last].Origin != entry.Origin || parts[last].Arrival != entry.Arrival || parts[last].Source != source ||
				entry.Position > parts[last].MaxPosition+maxPositionGap {
				parts = append(parts, PushPart{Origin: entry.Origin, Arrival: entry.Arrival, MinPosition: entry.Position, Source: source})
			}
			part := &parts[len(parts)-1]
			part.MinPosition, part.MaxPosition = min(part.MinPosition, entry.Position), max(part.MaxPosition, entry.Position)
			if needsSum {
				// Attempts with different levels are unequal, since only the earliest may count.
				hash := hasher.HashEntry(&entry)
				hash.Low += hash.High * uint64(entry.Level)
				part.Sum.Add(hash)
			}
		}
	}
	return parts, nil
}
