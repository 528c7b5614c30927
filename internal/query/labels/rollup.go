package labels

import (
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/query/plan"
)

// serviceMatch says which streams of a service the selectors match.
type serviceMatch uint8

const (
	matchesNoStream serviceMatch = iota
	mayMatchStreams
	matchesAllStreams
)

// rollupScan computes a projection on the coordinator, from the roll-ups of one manifest. It is a snapshot.Resolver.
type rollupScan struct {
	valueScan
	query *plan.Query
	// matches is keyed by service.
	matches map[string]serviceMatch
}

func newRollupScan(query *plan.Query, parameters *valueParameters, selectors []model.Selector) *rollupScan {
	return &rollupScan{valueScan{valueSet: newValueSet(), parameters: parameters, selectors: selectors}, query, map[string]serviceMatch{}}
}

func isServiceMatcher(matcher model.Matcher) bool { return matcher.Name == model.ServiceNameLabel }

// isUseful reports whether a roll-up may replace its objects. Many selectors would cost the coordinator too much.
func (s *rollupScan) isUseful() bool {
	return len(s.selectors) <= maxSeparateSelectors &&
		(s.listsLabels() || s.sumsServices() || slices.ContainsFunc(s.selectors[0], isServiceMatcher))
}

func (s *valueScan) sumsServices() bool {
	return slices.Equal(s.parameters.Volume.Grouping.LabelNames, []string{model.ServiceNameLabel})
}

// Reset implements snapshot.Resolver.
func (s *rollupScan) Reset() { s.valueSet = newValueSet() }

// ResolveRollup implements snapshot.Resolver. A roll-up with entries that are deleted or outside the time range adds nothing. It
// can still show that its objects have nothing that the answer lacks.
func (s *rollupScan) ResolveRollup(rollup *catalog.Rollup) bool {
	var matchCounts [matchesAllStreams + 1]int
	for _, service := range rollup.Services {
		matchCounts[s.matchService(service)]++
	}
	parameters := s.parameters
	isWhole := parameters.Cell.TimeRange.ContainsRange(rollup.TimeRange) &&
		!s.query.IsAffectedByDeletion(&catalog.Object{Section: model.Section{TimeRange: rollup.TimeRange}, PurgeDigest: rollup.PurgeDigest})
	switch {
	case matchCounts[matchesNoStream] == len(rollup.Services):
		return true
	case parameters.Projection == projectLabelNames:
		if isWhole && matchCounts[matchesAllStreams] == len(rollup.Services) {
			s.addValues(rollup.LabelNames)
		}
		return !slices.ContainsFunc(rollup.LabelNames, s.lacksValue)
	case parameters.Projection == projectLabelValue && parameters.LabelName == model.ServiceNameLabel:
		return s.addServices(rollup, isWhole)
	case parameters.Projection == projectLabelValue:
		return !slices.Contains(rollup.LabelNames, parameters.LabelName)
	}
	intervals := parameters.Volume.Intervals
	isInOneInterval := isWhole && intervals.GetIndex(rollup.TimeRange.Min) == intervals.GetIndex(rollup.TimeRange.Max)
	if !s.sumsServices() || !isInOneInterval || matchCounts[mayMatchStreams] > 0 {
		return false
	}
	s.addVolumes(rollup)
	return true
}

func (s *rollupScan) lacksValue(value string) bool {
	_, isKnown := s.values[value]
	return !isKnown && value != ""
}

func (s *rollupScan) matchService(service string) serviceMatch {
	match, isKnown := s.matches[service]
	if isKnown {
		return match
	}
	for _, selector := range s.selectors {
		current := matchesAllStreams
		for _, matcher := range selector {
			if !isServiceMatcher(matcher) {
				current = min(current, mayMatchStreams)
			} else if !matcher.Matches([]byte(service)) {
				current = matchesNoStream
			}
		}
		match = max(match, current)
	}
	s.matches[service] = match
	return match
}

func (s *rollupScan) addServices(rollup *catalog.Rollup, isWhole bool) (isResolved bool) {
	isResolved = true
	for _, service := range rollup.Services {
		if match := s.matchService(service); isWhole && match == matchesAllStreams {
			addValue(&s.valueSet, service, 0)
		} else if match != matchesNoStream && s.lacksValue(service) {
			isResolved = false
		}
	}
	return isResolved
}

func (s *rollupScan) addVolumes(rollup *catalog.Rollup) {
	var key model.StreamKey
	for index, service := range rollup.Services {
		if s.matchService(service) != matchesAllStreams {
			continue
		}
		labels := model.Labels{{Name: model.ServiceNameLabel, Value: service}}
		if service == "" {
			labels = nil
		}
		key = model.AppendStreamKey(key[:0], labels)
		s.addVolume(block.StreamStats{Key: key, TimeRange: rollup.TimeRange, RawBytes: rollup.RawBytes[index]})
	}
}
