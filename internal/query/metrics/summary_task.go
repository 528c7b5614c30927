package metrics

import (
	"context"
	"errors"
	"fmt"

	"ringlog/internal/block"
	"ringlog/internal/logql"
	"ringlog/internal/memory/bufferpool"
	"ringlog/internal/model"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/storage/summary"
)

const (
	// maxPrefixBytes is the first read of a summary. It covers that of a round's part whole, so the disk cache has its pages.
	maxPrefixBytes = 256 << 10
	// maxFetchBytes bounds the reads of one round trip.
	maxFetchBytes = 8 << 20
)

// summarizedSection is a section of a task with the location of its summary.
type summarizedSection struct {
	*snapshot.Section
	extent    block.Extent
	directory *summary.Summary
	// reads holds the parts of the summary that the current step needs.
	reads []block.Extent
}

// countingSink counts the entries that it passes on, for the query's statistics.
type countingSink struct {
	*logql.Partial
	entryCount int64
}

func (c *countingSink) AddCount(key model.StreamKey, level model.Level, timestamp, count int64) error {
	c.entryCount += count
	return c.Partial.AddCount(key, level, timestamp, count)
}

// countSummaries adds the sections whose summaries can answer for leaf to the partial, and removes them from the task.
func (s *scanTask) countSummaries(ctx context.Context, leaf *logql.Leaf) error {
	sections, err := s.loadDirectories(ctx)
	if err != nil {
		return err
	}
	columns := leaf.Pipeline.Columns()
	sink := &countingSink{Partial: s.partial}
	counter := summary.Counter{Query: summary.Query{
		Selector: leaf.Pipeline.Selector(), TimeRange: s.parameters.Cell.TimeRange, Sink: sink,
		LabelNames: leaf.Pipeline.GetLabelNames(), MetadataNames: columns.MetadataNames, ReadsAllNames: columns.AllMetadata,
	}}
	var answered []*summarizedSection
	s.task.Sections = nil
	for _, section := range sections {
		canAnswer := false
		if section.directory != nil {
			section.reads, canAnswer = counter.ListPages(section.directory)
		}
		if canAnswer {
			answered = append(answered, section)
		} else {
			s.task.Sections = append(s.task.Sections, section.Section)
		}
	}
	return s.fetchSummaries(ctx, answered, func(section *summarizedSection, pages []block.Read) error {
		sink.entryCount = 0
		err := counter.Count(section.directory, pages)
		meanBytes := float64(section.Summary.RawBytes) / float64(section.Summary.EntryCount)
		s.task.AddScanStats(block.Stats{LinesProcessed: sink.entryCount, BytesProcessed: int64(meanBytes * float64(sink.entryCount))})
		return err
	})
}

// loadDirectories returns the sections of the task. Those without a summary have no directory.
func (s *scanTask) loadDirectories(ctx context.Context) (sections []*summarizedSection, err error) {
	var missing []*summarizedSection
	for index, extent := range s.parameters.Summaries {
		section := &summarizedSection{Section: s.task.Sections[index], extent: extent}
		sections = append(sections, section)
		section.directory, _ = s.summaries.Get(section.Key)
		if section.directory == nil && extent.Length > 0 {
			section.reads = []block.Extent{{Length: min(extent.Length, maxPrefixBytes)}}
			missing = append(missing, section)
		}
	}
	for len(missing) > 0 && err == nil {
		var incomplete []*summarizedSection
		err = s.fetchSummaries(ctx, missing, func(section *summarizedSection, reads []block.Read) (err error) {
			if end := min(summary.GetDirectoryEnd(reads[0].Data), section.extent.Length); end > section.reads[0].Length {
				section.reads[0].Length = end
				incomplete = append(incomplete, section)
				return nil
			}
			if section.directory, err = summary.Parse(section.Summary, reads[0].Data); err != nil {
				return err
			}
			s.summaries.Set(section.Key, section.directory, section.directory.GetMemoryBytes()+int64(len(section.Key)))
			return nil
		})
		missing = incomplete
	}
	return sections, err
}

// fetchSummaries fetches the reads of sections in few round trips, and calls visit for each section.
func (s *scanTask) fetchSummaries(ctx context.Context, sections []*summarizedSection, visit func(*summarizedSection, []block.Read) error) error {
	for len(sections) > 0 {
		var reads []block.Read
		count := 0
		for size := int64(0); count < len(sections) && size < maxFetchBytes; count++ {
			for _, extent := range sections[count].reads {
				data := bufferpool.Get(int(extent.Length))[:extent.Length]
				reads = append(reads, block.Read{Object: sections[count].Key, Offset: sections[count].extent.Offset + extent.Offset, Data: data})
				size += extent.Length
			}
		}
		if err := s.task.Fetch(ctx, reads); err != nil {
			return err
		}
		unvisited := reads
		for _, section := range sections[:count] {
			if err := visit(section, unvisited[:len(section.reads)]); err != nil {
				return explainError(section.Key, err)
			}
			if err := s.task.Checkpoint(ctx); err != nil {
				return err
			}
			unvisited = unvisited[len(section.reads):]
		}
		for _, read := range reads {
			bufferpool.Put(read.Data)
		}
		sections = sections[count:]
	}
	return nil
}

func explainError(objectKey string, err error) error {
	if errors.Is(err, block.ErrCorrupt) {
		return fmt.Errorf("object %s: %w", objectKey, err)
	}
	return err
}
