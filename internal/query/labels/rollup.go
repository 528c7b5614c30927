package labels

import (
	"math"
	"slices"
	"strings"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/query/plan"
)

const (
	// The coordinator evaluates roll-ups without a CPU slot, so it does that only for short selectors.
	maxRollupSelectorBytes = 1 << 10
	// maxRollupResultBytes bounds what roll-ups add to a result before its memory is reserved.
	maxRollupResultBytes = 1 << 20
)

// serviceMatch says which streams of a service the selectors match.
type serviceMatch uint8

const (
	matchesNoStream serviceMatch = iota
	mayMatchStreams
	matchesAllStreams
)

// rollupScan adds to a projection without sums, on the coordinator. The projection is a union, so it may see a roll-up twice, and
// those of several manifests.
type rollupScan struct {
	set        *valueSet
	parameters *valueParameters
	selectors  []model.Selector
	deletions  model.Deletions
}

// getResolver returns nil if roll-ups cannot help the query.
func (s rollupScan) getResolver() catalog.RollupResolver {
	text := strings.Join(s.parameters.Selectors, "")
	// A further brace may be a repetition, which makes a short regular expression costly.
	isCheap := len(text) <= maxRollupSelectorBytes && strings.Count(text, "{") == len(s.parameters.Selectors)
	listsLabels := s.parameters.Projection == projectLabelNames || s.parameters.Projection == projectLabelValue
	if !isCheap || !listsLabels {
		return nil
	}
	return s.resolveRollup
}

// resolveRollup is a catalog.RollupResolver. A roll-up with entries that may be deleted or outside the time range adds nothing. It
// can still show that its objects have nothing that the answer lacks.
func (s rollupScan) resolveRollup(rollup *catalog.Rollup, timeRange model.TimeRange) bool {
	parameters := s.parameters
	mayAdd := parameters.Cell.TimeRange.ContainsRange(timeRange) && !s.deletions.Overlaps(timeRange) && s.set.size < maxRollupResultBytes
	listsServices := parameters.Projection == projectLabelValue && parameters.LabelName == model.ServiceNameLabel
	minMatch, maxMatch, lacksService := matchesAllStreams, matchesNoStream, false
	for _, service := range rollup.Services {
		match := s.matchService(service)
		minMatch, maxMatch = min(minMatch, match), max(maxMatch, match)
		if listsServices && mayAdd && match == matchesAllStreams {
			addValue(s.set, service, 0)
		}
		lacksService = lacksService || match != matchesNoStream && s.lacksValue(service)
	}
	switch {
	case maxMatch == matchesNoStream:
		return true
	case listsServices:
		return !lacksService
	case parameters.Projection == projectLabelValue:
		values, isListed := rollup.LabelValues[parameters.LabelName]
		if mayAdd && minMatch == matchesAllStreams {
			s.set.addValues(values)
		}
		return isListed && !slices.ContainsFunc(values, s.lacksValue) || !slices.Contains(rollup.LabelNames, parameters.LabelName)
	case mayAdd && minMatch == matchesAllStreams:
		s.set.addValues(rollup.LabelNames)
	}
	return !slices.ContainsFunc(rollup.LabelNames, s.lacksValue)
}

func (s rollupScan) lacksValue(value string) bool {
	_, isKnown := s.set.values[value]
	return !isKnown && value != ""
}

func (s rollupScan) matchService(service string) (match serviceMatch) {
	for _, selector := range s.selectors {
		current := matchesAllStreams
		for _, matcher := range selector {
			if matcher.Name != model.ServiceNameLabel {
				current = min(current, mayMatchStreams)
			} else if !matcher.Matches([]byte(service)) {
				current = matchesNoStream
			}
		}
		match = max(match, current)
	}
	return match
}

// newVolumeTotalsQuery returns the query that adds the bytes of roll-ups to set, or nil if they cannot answer parameters.
func newVolumeTotalsQuery(query *plan.Query, parameters *valueParameters, selector model.Selector, set *valueSet) *plan.TotalsQuery {
	volume := &parameters.Volume
	if parameters.Projection != projectVolume || len(volume.Grouping.LabelNames) == 0 {
		return nil
	}
	var buffer []byte
	return &plan.TotalsQuery{
		Selector: selector, LabelNames: volume.Grouping.LabelNames,
		GetPaneEnd: func(timestamp int64) int64 {
			length := volume.Intervals.Length
			if length <= 0 {
				return math.MaxInt64
			}
			remaining := length - 1 - int64(uint64(timestamp-volume.Intervals.Start)%uint64(length))
			return min(timestamp, math.MaxInt64-remaining) + remaining
		},
		AddTotal: func(key model.StreamKey, timestamp int64, total *catalog.Total) error {
			buffer = volume.addStream(set, buffer, block.StreamStats{Key: key, TimeRange: model.TimeRange{Min: timestamp, Max: timestamp}, RawBytes: total.RawBytes})
			return query.ReserveResult(set.size)
		},
	}
}
