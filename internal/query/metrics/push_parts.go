package metrics

import (
	"ringlog/internal/block"
	"ringlog/internal/query/deduplicate"
)

type attemptKey struct {
	origin  uint64
	arrival int64
}

// noSource is the Source of a counted part that the task has not found yet.
const noSource = -1

func (s *scanTask) decodeCountedParts() error {
	parts, err := deduplicate.DecodeParts(s.parameters.Parts)
	s.countedParts = make(map[attemptKey][]deduplicate.PushPart, len(parts))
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
