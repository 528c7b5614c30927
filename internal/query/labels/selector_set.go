package labels

import (
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/block/frame"
	"ringlog/internal/model"
	"ringlog/internal/sched/checkpoint"
)

// maxSeparateSelectors is the number of selectors up to which each is tested by itself against a key or an index.
const maxSeparateSelectors = 16

// relaxSelectors returns selectors if they are few, and otherwise one with the matchers that they all have.
func relaxSelectors(selectors []model.Selector) []model.Selector {
	if len(selectors) <= maxSeparateSelectors {
		return selectors
	}
	common := slices.Clone(selectors[0])
	for _, selector := range selectors[1:] {
		texts := map[string]bool{}
		for _, matcher := range selector {
			texts[matcher.String()] = true
		}
		common = slices.DeleteFunc(common, func(matcher model.Matcher) bool { return !texts[matcher.String()] })
	}
	return []model.Selector{common}
}

// selectorSet selects the streams that match any of several selectors. It serves one goroutine.
type selectorSet struct {
	// byLabel holds each selector that requires a label under the name and value that the fewest others require, so that a
	// stream is tested only against the selectors that it probably matches. unindexed holds the other selectors.
	byLabel     map[string]map[string][]model.Selector
	unindexed   []model.Selector
	checkpoints *checkpoint.Counter

	// The other fields are scratch buffers. isSelected has an element for each stream.
	isSelected, isTested, isMatch []bool
	streams                       []uint32
	columns                       map[string]*block.Column
}

func listRequiredLabels(selector model.Selector) (labels []model.Label) {
	for _, matcher := range selector {
		if matcher.Type == model.MatchEqual && matcher.Value != "" {
			labels = append(labels, model.Label{Name: matcher.Name, Value: matcher.Value})
		}
	}
	return labels
}

func newSelectorSet(selectors []model.Selector, checkpoints *checkpoint.Counter) *selectorSet {
	s := &selectorSet{byLabel: map[string]map[string][]model.Selector{}, checkpoints: checkpoints, columns: map[string]*block.Column{}}
	useCounts := map[model.Label]int{}
	for _, selector := range selectors {
		for _, label := range listRequiredLabels(selector) {
			useCounts[label]++
		}
	}
	for _, selector := range selectors {
		labels := slices.DeleteFunc(listRequiredLabels(selector), func(label model.Label) bool { return useCounts[label] > maxSeparateSelectors })
		if len(labels) == 0 {
			s.unindexed = append(s.unindexed, selector)
			continue
		}
		rarest := slices.MinFunc(labels, func(a, b model.Label) int { return useCounts[a] - useCounts[b] })
		if s.byLabel[rarest.Name] == nil {
			s.byLabel[rarest.Name] = map[string][]model.Selector{}
		}
		s.byLabel[rarest.Name][rarest.Value] = append(s.byLabel[rarest.Name][rarest.Value], selector)
	}
	return s
}

// keepStreams deselects the streams that match no selector.
func (s *selectorSet) keepStreams(rows *block.Rows) error {
	s.isSelected = frame.ResizeZeroed(s.isSelected, rows.CountStreams())
	clear(s.columns)
	for name, byValue := range s.byLabel {
		column := s.getColumn(rows, name)
		for _, span := range rows.Spans {
			s.isSelected[span.Stream] = s.isSelected[span.Stream] ||
				slices.ContainsFunc(byValue[string(column.Get(span.Stream))], func(selector model.Selector) bool {
					key := rows.GetKey(span.Stream)
					return selector.MatchesWithCheckpoints(key, s.checkpoints)
				})
		}
		if err := s.checkpoints.AddWork(len(rows.Spans)); err != nil {
			return err
		}
	}
	for _, selector := range s.unindexed {
		s.streams = s.streams[:0]
		for _, span := range rows.Spans {
			if !s.isSelected[span.Stream] {
				s.streams = append(s.streams, span.Stream)
			}
		}
		for index := 0; index < len(selector) && len(s.streams) > 0; index++ {
			s.applyMatcher(s.getColumn(rows, selector[index].Name), &selector[index])
		}
		for _, stream := range s.streams {
			s.isSelected[stream] = true
		}
		if err := s.checkpoints.AddWork(len(rows.Spans)); err != nil {
			return err
		}
	}
	rows.Spans = slices.DeleteFunc(rows.Spans, func(span block.Span) bool { return !s.isSelected[span.Stream] })
	return nil
}

func (s *selectorSet) getColumn(rows *block.Rows, name string) *block.Column {
	if s.columns[name] == nil {
		s.columns[name] = rows.GetLabelColumn(name)
	}
	return s.columns[name]
}

// applyMatcher removes the streams that fail matcher from s.streams. It tests each distinct value once.
func (s *selectorSet) applyMatcher(column *block.Column, matcher *model.Matcher) {
	s.isTested = frame.ResizeZeroed(s.isTested, column.Values.Len())
	s.isMatch = frame.Resize(s.isMatch, column.Values.Len())
	s.streams = slices.DeleteFunc(s.streams, func(stream uint32) bool {
		code := column.Codes[stream]
		if !s.isTested[code] {
			s.isTested[code] = true
			value := column.Get(stream)
			s.isMatch[code] = matcher.MatchesWithCheckpoints(value, s.checkpoints)
		}
		return !s.isMatch[code]
	})
}
