package metrics

import (
	"encoding/binary"

	"ringlog/internal/block"
	"ringlog/internal/model"
	"ringlog/internal/storage/probe"
)

const (
	// pushPartBytes is the coordinator's memory for a pushPart.
	pushPartBytes = 64
	// A pushPart ends at a gap above maxPositionGap, which may be a record of another source. Smaller gaps do not end it, since
	// a line filter would otherwise leave a part for each entry.
	maxPositionGap = 1 << 10
)

// pushPart describes consecutive selected entries of one attempt in one source, in a cell with one key and one timestamp.
type pushPart struct {
	Origin  uint64
	Arrival int64
	// MinPosition and MaxPosition are inclusive.
	MinPosition, MaxPosition uint32
	// Sum is 0 unless the step is stepHashParts.
	Sum model.IdentitySum
	// Source is the index of the part's source among those that the task has read.
	Source int32
}

func encodeParts(parts []pushPart) []byte {
	// binary.Append fails only for a type without a fixed size.
	data, _ := binary.Append(nil, binary.LittleEndian, parts)
	return data
}

func decodeParts(data []byte) ([]pushPart, error) {
	parts := make([]pushPart, len(data)/binary.Size(pushPart{}))
	_, err := binary.Decode(data, binary.LittleEndian, parts)
	return parts, err
}

// addParts lists the selected rows, of which there is at least one.
func (b *resultBuilder) addParts(rows *block.Rows) error {
	loadedParts, needsSum := block.PartIdentity, b.parameters.Step == stepHashParts
	if needsSum {
		loadedParts = probe.EntryParts
	}
	if err := rows.Load(loadedParts); err != nil {
		return err
	}
	var hasher model.IdentityHasher
	for _, span := range rows.Spans {
		for row := span.From; row < span.To; row++ {
			entry, last, source := rows.GetEntry(row), len(b.parts)-1, int32(b.sourceCount)
			if last < 0 || b.parts[last].Origin != entry.Origin || b.parts[last].Arrival != entry.Arrival || b.parts[last].Source != source ||
				entry.Position > b.parts[last].MaxPosition+maxPositionGap {
				b.parts = append(b.parts, pushPart{Origin: entry.Origin, Arrival: entry.Arrival, MinPosition: entry.Position, Source: source})
			}
			part := &b.parts[len(b.parts)-1]
			part.MinPosition, part.MaxPosition = min(part.MinPosition, entry.Position), max(part.MaxPosition, entry.Position)
			if needsSum {
				// Attempts with different levels are unequal, since only the earliest may count.
				hash := hasher.HashEntry(&entry)
				hash.Low += hash.High * uint64(entry.Level)
				part.Sum.Add(hash)
			}
		}
	}
	return nil
}

type attemptKey struct {
	origin  uint64
	arrival int64
}

// noSource is the Source of a counted part that the task has not found yet.
const noSource = -1

func (s *scanTask) decodeCountedParts() error {
	parts, err := decodeParts(s.parameters.Parts)
	s.countedParts = make(map[attemptKey][]pushPart, len(parts))
	for _, part := range parts {
		key := attemptKey{part.Origin, part.Arrival}
		part.Source = noSource
		s.countedParts[key] = append(s.countedParts[key], part)
	}
	return err
}

// keepCountedRows deselects the rows that are not in s.countedParts. If several sources have a part, the first one keeps it.
func (s *scanTask) keepCountedRows(rows *block.Rows) error {
	return s.filterRows(rows, block.PartIdentity, func(row uint32) bool {
		entry := rows.GetEntry(row)
		parts := s.countedParts[attemptKey{entry.Origin, entry.Arrival}]
		for index := range parts {
			if part := &parts[index]; part.MinPosition <= entry.Position && entry.Position <= part.MaxPosition {
				if part.Source == noSource {
					part.Source = int32(s.sourceCount)
				}
				return part.Source == int32(s.sourceCount)
			}
		}
		return false
	})
}
