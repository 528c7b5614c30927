package block

import (
	"slices"
	"sort"

	"ringlog/internal/block/frame"
	"ringlog/internal/model"
	"ringlog/internal/sched/checkpoint"
	"ringlog/internal/textsearch"
)

// Exclusion describes entries that a scan must not select. It is immutable and safe for concurrent use.
type Exclusion struct {
	Selector  model.Selector
	TimeRange model.TimeRange
	// ExemptSelectors selects streams that are not excluded.
	ExemptSelectors []model.Selector
	// MatchLine is nil if all lines are excluded. Requirement, unless it is empty, holds for every line that it matches.
	MatchLine   func(line []byte, checkpoints *checkpoint.Counter) bool
	Requirement textsearch.Requirement
	// ArrivalEnd is that of model.Deletion.
	ArrivalEnd int64
}

// MatchesStream reports whether e applies to the stream key.
func (e *Exclusion) MatchesStream(key model.StreamKey) bool {
	return e.Selector.Matches(key) && !slices.ContainsFunc(e.ExemptSelectors, func(exempt model.Selector) bool { return exempt.Matches(key) })
}

// Exclusions excludes the entries that any element excludes.
type Exclusions []Exclusion

// Overlaps reports whether e may exclude an entry with a timestamp in timeRange.
func (e Exclusions) Overlaps(timeRange model.TimeRange) bool {
	return slices.ContainsFunc(e, func(exclusion Exclusion) bool { return exclusion.TimeRange.Overlaps(timeRange) })
}

// ContainsRange reports whether one element excludes every entry with a timestamp in timeRange.
func (e Exclusions) ContainsRange(timeRange model.TimeRange) bool {
	return slices.ContainsFunc(e, func(exclusion Exclusion) bool {
		return len(exclusion.Selector)+len(exclusion.ExemptSelectors) == 0 && exclusion.MatchLine == nil &&
			exclusion.ArrivalEnd == 0 && exclusion.TimeRange.ContainsRange(timeRange)
	})
}

// Contains reports whether e excludes entry of the stream key.
func (e Exclusions) Contains(key model.StreamKey, entry *model.Entry) bool {
	return slices.ContainsFunc(e, func(exclusion Exclusion) bool {
		return exclusion.TimeRange.Contains(entry.Timestamp) && exclusion.MatchesStream(key) &&
			(exclusion.ArrivalEnd == 0 || entry.GetLastArrival() < exclusion.ArrivalEnd) &&
			(exclusion.MatchLine == nil || exclusion.MatchLine(entry.Line, nil))
	})
}

// ExemptEntries makes e, which holds expiries in ascending order of ArrivalEnd, spare the newly pushed entries of run.
func (e Exclusions) ExemptEntries(run model.Run) {
	// Each time range is unbounded below, so an expiry contains a prefix of the entries.
	entries := run.Entries
	for index := len(e) - 1; index >= 0; index-- {
		count := sort.Search(len(entries), func(i int) bool { return entries[i].Timestamp > e[index].TimeRange.Max })
		if count > 0 && e[index].MatchesStream(run.Key) {
			for i := range count {
				entries[i].ExemptFromExpiry(e[index].ArrivalEnd)
			}
			entries = entries[count:]
		}
	}
}

// ExemptResentEntries is ExemptEntries for entries with the origins of stored copies that e spares. It keeps those origins.
func (e Exclusions) ExemptResentEntries(run model.Run) {
	exempted := model.Run{Key: run.Key, Entries: slices.Clone(run.Entries)}
	e.ExemptEntries(exempted)
	for index := range run.Entries {
		run.Entries[index].ResendDelay = exempted.Entries[index].ResendDelay
	}
}

// applyExclusions deselects the rows that s.options.Exclusions excludes.
func (s *Scanner) applyExclusions(r *Rows) error {
	if len(s.options.Exclusions) == 0 {
		return nil
	}
	if s.options.KeptRows != nil {
		r.KeepRows(s.options.KeptRows)
		return nil
	}
	for index := range s.options.Exclusions {
		if exclusion := &s.options.Exclusions[index]; len(r.Spans) > 0 && exclusion.TimeRange.Overlaps(r.GetTimeBounds()) {
			if err := s.applyExclusion(r, exclusion); err != nil {
				return err
			}
		}
	}
	// A matcher that was interrupted has returned an arbitrary result.
	return s.checkpoints.Err()
}

func (s *Scanner) applyExclusion(r *Rows, exclusion *Exclusion) error {
	selected, hadLines := slices.Clone(r.Spans), r.loaded&PartLines != 0
	if err := s.keepExcludedRows(r, exclusion); err != nil {
		return err
	}
	s.keep = frame.Resize(s.keep, r.rowCount)
	frame.Fill(s.keep, true)
	for _, span := range r.Spans {
		clear(s.keep[span.From:span.To])
	}
	r.Spans = append(r.Spans[:0], selected...)
	r.KeepRows(s.keep)
	if !hadLines && (r.info.hasFrame(firstLineFrame) || r.info.isVersion1()) {
		r.loaded &^= PartLines // Only the lines of the candidates were rebuilt.
	}
	return nil
}

// keepExcludedRows deselects the rows that exclusion does not exclude.
func (s *Scanner) keepExcludedRows(r *Rows, exclusion *Exclusion) error {
	s.keepStreams(r, exclusion.Selector, true)
	for _, exempt := range exclusion.ExemptSelectors {
		s.keepStreams(r, exempt, false)
	}
	err := s.keepRowsIf(r, PartTimestamps, func(row uint32) bool { return exclusion.TimeRange.Contains(r.Timestamps[row]) })
	if err == nil && exclusion.ArrivalEnd != 0 {
		err = s.keepRowsIf(r, PartIdentity, func(row uint32) bool { return r.GetLastArrival(row) < exclusion.ArrivalEnd })
	}
	if err != nil || exclusion.MatchLine == nil || len(r.Spans) == 0 {
		return err
	}
	if len(exclusion.Requirement) > 0 {
		if err := r.ApplyLineFilter(textsearch.NewBlockFilter(exclusion.Requirement)); err != nil {
			return err
		}
	}
	return s.keepRowsIf(r, PartLines, func(row uint32) bool { return exclusion.MatchLine(r.GetLine(row), s.checkpoints) })
}

// keepStreams deselects the streams for which the result of selector is not expected.
func (s *Scanner) keepStreams(r *Rows, selector model.Selector, expected bool) {
	if len(r.Spans) == 0 {
		return
	}
	s.streams = s.streams[:0]
	for _, span := range r.Spans {
		s.streams = append(s.streams, span.Stream)
	}
	for index := range selector {
		s.applyMatcher(&r.keys, &selector[index])
	}
	r.Spans = slices.DeleteFunc(r.Spans, func(span Span) bool {
		_, isMatch := slices.BinarySearch(s.streams, span.Stream)
		return isMatch != expected
	})
}

// keepRowsIf deselects the rows for which isKept, which reads parts, is false.
func (s *Scanner) keepRowsIf(r *Rows, parts Parts, isKept func(row uint32) bool) error {
	if len(r.Spans) == 0 {
		return nil
	}
	if err := r.decodeParts(parts); err != nil {
		return err
	}
	s.rows = slices.DeleteFunc(r.ListRows(s.rows), func(row uint32) bool { return !isKept(row) })
	r.KeepListedRows(s.rows)
	return nil
}
