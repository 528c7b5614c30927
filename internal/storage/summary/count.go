package summary

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"ringlog/internal/block"
	"ringlog/internal/block/frame"
	"ringlog/internal/model"
)

// Sink receives counts.
type Sink interface {
	// GetPaneEnd returns the last timestamp whose entries may be counted together with those of timestamp.
	GetPaneEnd(timestamp int64) int64
	// AddCount adds count entries of the pane of timestamp. key lacks the labels that the Query does not read.
	AddCount(key model.StreamKey, level model.Level, timestamp, count int64) error
}

// Query is a count.
type Query struct {
	Selector  model.Selector
	TimeRange model.TimeRange
	// LabelNames and MetadataNames are the stream labels and the metadata that Sink reads, unless it ReadsAllNames.
	LabelNames, MetadataNames []string
	ReadsAllNames             bool
	Sink                      Sink
}

// Counter answers a Query from any number of summaries. It serves one goroutine.
type Counter struct {
	Query

	// pending holds, for each series of service, the entries from paneStart to paneEnd that Sink has not received.
	summary            *Summary
	service            int
	pending            []int64
	paneStart, paneEnd int64
	// isSelected says whether the selector matches each group of service.
	isSelected []bool

	decoder               frame.Decoder
	deltas, seriesIndexes []int64
}

func (s *Summary) getPageSeed(page int) uint32 { return s.seed + 1 + uint32(page) }

func (s *Summary) getPageRange(page int) model.TimeRange {
	return model.TimeRange{Min: s.pageStarts[page], Max: s.pageStarts[page] + s.pageDurations[page]}
}

func (s *Summary) getGroupKey(service, group int) model.StreamKey {
	return s.groupKeys.Get(int(s.groupOffsets[service]) + group)
}

// containsName reports whether the encoded list has name. No group omits service_name, and it hides such metadata.
func containsName(list []byte, name string) bool {
	for listed := range bytes.SplitSeq(list, []byte{model.KeySeparator}) {
		if string(listed) == name || string(listed) == anyName && name != model.ServiceNameLabel {
			return true
		}
	}
	return false
}

// selectGroups sets c.isSelected by the matchers on the labels that the groups keep, and reports whether it selects any.
func (c *Counter) selectGroups(s *Summary, service int) bool {
	for index := range c.Selector {
		matcher := &c.Selector[index]
		if matcher.Name == model.ServiceNameLabel && (matcher.Type == model.MatchEqual && s.serviceHashes[service] != xxh3.HashString(matcher.Value) ||
			!matcher.Matches(getService(s.getGroupKey(service, 0)))) {
			return false
		}
	}
	c.isSelected = c.isSelected[:0]
	for range s.groupOffsets[service+1] - s.groupOffsets[service] {
		c.isSelected = append(c.isSelected, true)
	}
	for _, matcher := range c.Selector {
		if matcher.Name == model.ServiceNameLabel || containsName(s.omittedLabels.Get(service), matcher.Name) {
			continue
		}
		// A search for the required value rejects most keys several times faster than finding their label does.
		var required []byte
		if matcher.Type == model.MatchEqual {
			required = []byte(matcher.Value)
		}
		for group, isSelected := range c.isSelected {
			key := s.getGroupKey(service, group)
			c.isSelected[group] = isSelected && bytes.Contains(key, required) && matcher.Matches(key.Get(matcher.Name))
		}
	}
	return slices.Contains(c.isSelected, true)
}

// hasNames reports whether the series of a service have everything that the query reads.
func (c *Counter) hasNames(s *Summary, service int) bool {
	labels, metadata := s.omittedLabels.Get(service), s.metadataNames.Get(service)
	if c.ReadsAllNames {
		return len(labels) == 0 && len(metadata) == 0
	}
	return !slices.ContainsFunc(c.Selector, func(matcher model.Matcher) bool { return containsName(labels, matcher.Name) }) &&
		!slices.ContainsFunc(c.LabelNames, func(name string) bool { return containsName(labels, name) }) &&
		!slices.ContainsFunc(c.MetadataNames, func(name string) bool { return containsName(metadata, name) })
}

// isCut reports whether the entries of a page that overlaps the query must be counted one by one.
func (c *Counter) isCut(page model.TimeRange) bool {
	return !c.TimeRange.ContainsRange(page) || c.Sink.GetPaneEnd(page.Min) < page.Max
}

// ListPages reports whether s can answer the query, and returns the parts of the stored summary that Count needs.
func (c *Counter) ListPages(s *Summary) (pages []block.Extent, canAnswer bool) {
	if s.isOmitted {
		return nil, false
	}
	for service := range s.omittedLabels.Len() {
		if !c.selectGroups(s, service) {
			continue
		}
		if !c.hasNames(s, service) {
			return nil, false
		}
		for page := int(s.pageOffsets[service]); page < int(s.pageOffsets[service+1]); page++ {
			if timeRange := s.getPageRange(page); !c.TimeRange.Overlaps(timeRange) || !c.isCut(timeRange) {
				continue
			}
			start, end := int64(s.frameOffsets[page]), int64(s.frameOffsets[page+1])
			if start == end {
				return nil, false
			}
			pages = append(pages, block.Extent{Offset: s.directoryEnd + start, Length: end - start})
		}
	}
	return pages, true
}

// Count passes the selected entries of s to the sink. pages holds the bytes of the extents that ListPages returned.
func (c *Counter) Count(s *Summary, pages []block.Read) error {
	c.summary = s
	counts := s.counts
	for service := range s.omittedLabels.Len() {
		seriesCount := len(s.getSeriesCodes(service))
		firstPage, pageCount := int(s.pageOffsets[service]), int(s.pageOffsets[service+1]-s.pageOffsets[service])
		serviceCounts := counts[:pageCount*seriesCount]
		counts = counts[len(serviceCounts):]
		if !c.selectGroups(s, service) {
			continue
		}
		c.service = service
		c.pending = frame.ResizeZeroed(c.pending, seriesCount)
		c.paneStart, c.paneEnd = 0, -1
		for index := range pageCount {
			var err error
			switch timeRange := s.getPageRange(firstPage + index); {
			case !c.TimeRange.Overlaps(timeRange):
			case c.isCut(timeRange):
				err = c.countEntries(firstPage+index, pages[0].Data)
				pages = pages[1:]
			default:
				err = c.countPage(timeRange.Min, serviceCounts[index*seriesCount:][:seriesCount])
			}
			if err != nil {
				return err
			}
		}
		if err := c.flushPane(); err != nil {
			return err
		}
	}
	return nil
}

func (c *Counter) countPage(timestamp int64, counts []int64) error {
	if err := c.seekPane(timestamp); err != nil {
		return err
	}
	for series, count := range counts {
		c.pending[series] += count
	}
	return nil
}

func (c *Counter) countEntries(page int, data []byte) error {
	decoder := &c.decoder
	decoder.BeginVersion(data, frame.Version, c.summary.getPageSeed(page))
	unit := int64(decoder.ReadCount(int(time.Second)))
	entryCount := decoder.ReadCount(maxPageEntries)
	c.deltas = decoder.ReadColumn(c.deltas, entryCount)
	c.seriesIndexes = decoder.ReadColumn(c.seriesIndexes, entryCount)
	if err := decoder.End(); err != nil {
		return fmt.Errorf("summary page %d: %w", page, err)
	}
	timestamp := c.summary.pageStarts[page]
	for index, series := range c.seriesIndexes {
		timestamp += c.deltas[index] * unit
		if timestamp < c.paneStart || timestamp > c.paneEnd {
			if !c.TimeRange.Contains(timestamp) {
				continue
			}
			if err := c.seekPane(timestamp); err != nil {
				return err
			}
		}
		if uint64(series) >= uint64(len(c.pending)) {
			return fmt.Errorf("%w: summary page %d refers to series %d of %d", frame.ErrCorrupt, page, series, len(c.pending))
		}
		c.pending[series]++
	}
	return nil
}

// seekPane makes c.pending collect the pane of timestamp, which lies in the query's time range.
func (c *Counter) seekPane(timestamp int64) error {
	if c.paneStart <= timestamp && timestamp <= c.paneEnd {
		return nil
	}
	err := c.flushPane()
	c.paneStart = timestamp
	c.paneEnd = min(c.Sink.GetPaneEnd(timestamp), c.TimeRange.Max)
	return err
}

func (c *Counter) flushPane() error {
	defer clear(c.pending)
	for series, code := range c.summary.getSeriesCodes(c.service) {
		group, level := int(code)/levelCount, model.Level(int(code)%levelCount)
		if c.pending[series] == 0 || !c.isSelected[group] {
			continue
		}
		if err := c.Sink.AddCount(c.summary.getGroupKey(c.service, group), level, c.paneStart, c.pending[series]); err != nil {
			return err
		}
	}
	return nil
}
