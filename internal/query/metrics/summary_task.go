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
	// maxPrefixBytes is the first read of a summary. It covers that of a slice whole, so the disk cache has its pages.
	maxPrefixBytes = 256 << 10
	// maxFetchBytes bounds the reads of one round trip.
	maxFetchBytes = 8 << 20
)

// summarizedSection is a section of a task with the location of its summary.
type summarizedSection struct {
	*snapshot.Section
	extent block.Extent
	// isAnswered means that the summary can answer the query. directory is set from then until the section is counted.
	isAnswered bool
	directory  *summary.Summary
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
	columns := leaf.Pipeline.Columns()
	sink := &countingSink{Partial: s.leafPartial}
	counter := summary.Counter{Query: summary.Query{
		Selector: leaf.Pipeline.Selector(), TimeRange: s.parameters.Cell.TimeRange, Sink: sink,
		LabelNames: leaf.Pipeline.GetLabelNames(), MetadataNames: columns.MetadataNames, ReadsAllNames: columns.AllMetadata,
	}}
	sections := make([]*summarizedSection, len(s.parameters.Summaries))
	for index, extent := range s.parameters.Summaries {
		sections[index] = &summarizedSection{Section: s.task.Sections[index], extent: extent}
	}
	// pending holds the answered sections that wait for their pages, and pendingBytes is the memory of their directories.
	var pending []*summarizedSection
	var pendingBytes int64
	countPending := func() error {
		defer func() { pending, pendingBytes = nil, 0 }()
		return s.fetchSummaries(ctx, pending, func(section *summarizedSection, pages []block.Read) error {
			sink.entryCount = 0
			err := counter.Count(section.directory, pages)
			section.directory = nil
			s.task.AddScanStats(block.Stats{LinesProcessed: sink.entryCount})
			return err
		})
	}
	err := s.visitDirectories(ctx, sections, func(section *summarizedSection, directory *summary.Summary) error {
		if section.reads, section.isAnswered = counter.ListPages(directory); !section.isAnswered {
			return nil
		}
		section.directory = directory
		pending = append(pending, section)
		if pendingBytes += directory.GetMemoryBytes(); pendingBytes >= s.task.GetMaxIndexBytes()/2 {
			return countPending()
		}
		return nil
	})
	if err != nil {
		return err
	}
	s.task.Sections = nil
	for _, section := range sections {
		if !section.isAnswered {
			s.task.Sections = append(s.task.Sections, section.Section)
		}
	}
	return countPending()
}

// visitDirectories calls visit for each of sections that has a summary, in any order.
func (s *scanTask) visitDirectories(ctx context.Context, sections []*summarizedSection, visit func(*summarizedSection, *summary.Summary) error) (err error) {
	var missing []*summarizedSection
	for _, section := range sections {
		if s.task.HasDeletions(section.Key, section.Summary.TimeRange) {
			continue
		}
		if directory, isCached := s.summaries.Get(section.Key); isCached {
			if err := visit(section, directory); err != nil {
				return err
			}
		} else if section.extent.Length > 0 {
			section.reads = []block.Extent{{Length: min(section.extent.Length, maxPrefixBytes)}}
			missing = append(missing, section)
		}
	}
	for len(missing) > 0 && err == nil {
		var incomplete []*summarizedSection
		err = s.fetchSummaries(ctx, missing, func(section *summarizedSection, reads []block.Read) error {
			if end := min(summary.GetDirectoryEnd(reads[0].Data), section.extent.Length); end > section.reads[0].Length {
				if end <= s.task.GetMaxIndexBytes() {
					section.reads[0].Length = end
					incomplete = append(incomplete, section)
				}
				return nil
			}
			directory, err := summary.Parse(section.Summary, reads[0].Data, s.task.GetMaxIndexBytes())
			if err != nil {
				return err
			}
			s.summaries.Set(section.Key, directory, directory.GetMemoryBytes()+int64(len(section.Key)))
			return visit(section, directory)
		})
		missing = incomplete
	}
	return err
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
			readCount := len(section.reads) // visit may replace them.
			if err := visit(section, unvisited[:readCount]); err != nil {
				return explainError(section.Key, err)
			}
			if err := s.task.Checkpoint(ctx); err != nil {
				return err
			}
			unvisited = unvisited[readCount:]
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
