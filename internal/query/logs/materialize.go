package logs

import (
	"cmp"
	"context"
	"slices"

	"ringlog/internal/logql"
)

// materializer turns the pages of one query into its result.
type materializer struct {
	*logQuery
	pipeline *logql.Pipeline
	entries  []logql.Entry
	// The size of the result is the greater of two estimates: with the stored keys and metadata, and with the decoded labels.
	storedBytes, decodedBytes int64
}

// addPage runs the pipeline on the candidates, and releases each as it goes.
func (m *materializer) addPage(ctx context.Context, candidates []*candidate) error {
	if len(candidates) == 0 {
		return nil
	}
	m.entries = slices.Grow(m.entries, len(candidates))
	return m.query.RunWithCPU(ctx, func(checkpoint func() error) error {
		processor := m.pipeline.NewProcessor()
		processor.SetCheckpoint(checkpoint)
		for index, found := range candidates {
			processor.SetStream(found.Key)
			entry := processor.Materialize(found.getEntry())
			m.entries = append(m.entries, entry)
			candidates[index] = nil
			m.storedBytes += sumSizes(found) + int64(len(entry.Line)-len(found.Entry.Line))
			m.decodedBytes += int64(entry.EstimateBytes())
			m.retainedBytes = max(m.storedBytes, m.decodedBytes)
			if err := cmp.Or(m.query.ReserveResult(m.retainedBytes), processor.Err(), checkpoint()); err != nil {
				return err
			}
		}
		return nil
	})
}
