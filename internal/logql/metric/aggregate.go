package metric

import (
	"cmp"
	"iter"
	"regexp"
	"slices"
	"strings"

	"ringlog/internal/logql/syntax"
	"ringlog/internal/model"
	"ringlog/internal/status"
)

// maxReplacementBytes is the length limit of a label value that label_replace produces.
const maxReplacementBytes = 1 << 20

var vectorStatistics = map[syntax.VectorFunction]statistic{
	syntax.Sum: statisticSum, syntax.Avg: statisticAverage, syntax.Min: statisticMin, syntax.Max: statisticMax,
	syntax.Count: statisticCount, syntax.Stdvar: statisticVariance, syntax.Stddev: statisticDeviation,
}

// group is the series of a vector that have the same labels under a grouping.
type group struct {
	labels model.Labels
	// members holds ascending indexes into the vector.
	members []int
}

func splitIntoGroups(limits Limits, vector []Series, grouping syntax.Grouping) []group {
	isListed := map[string]bool{}
	for _, name := range grouping.Names {
		isListed[name] = true
	}
	var groups []group
	var labels model.Labels
	indexes := map[string]int{}
	for member, series := range vector {
		_ = limits.callCheckpoint() // The error recurs when the result is written.
		labels = slices.DeleteFunc(append(labels[:0], series.Labels...), func(label model.Label) bool {
			return isListed[label.Name] == grouping.Without
		})
		key := encodeLabels(labels)
		index, exists := indexes[key]
		if !exists {
			index, indexes[key] = len(groups), len(groups)
			groups = append(groups, group{labels: slices.Clone(labels)})
		}
		groups[index].members = append(groups[index].members, member)
	}
	return groups
}

// memberPoint is a point of the series with the index member.
type memberPoint struct {
	Point
	member int
}

// iterateSteps yields the points of the group at each step that has any, ordered by member.
func (g *group) iterateSteps(vector []Series) iter.Seq[[]memberPoint] {
	return func(yield func([]memberPoint) bool) {
		// A counting sort by step keeps the order of the members.
		ends := map[int64]int{}
		var timestamps []int64
		for _, member := range g.members {
			for _, point := range vector[member].Points {
				if ends[point.Timestamp]++; ends[point.Timestamp] == 1 {
					timestamps = append(timestamps, point.Timestamp)
				}
			}
		}
		slices.Sort(timestamps)
		count := 0
		for _, timestamp := range timestamps {
			ends[timestamp], count = count, count+ends[timestamp]
		}
		points := make([]memberPoint, count)
		for _, member := range g.members {
			for _, point := range vector[member].Points {
				points[ends[point.Timestamp]] = memberPoint{point, member}
				ends[point.Timestamp]++
			}
		}
		start := 0
		for _, timestamp := range timestamps {
			if !yield(points[start:ends[timestamp]]) {
				return
			}
			start = ends[timestamp]
		}
	}
}

func aggregateVector(kind statistic, grouping syntax.Grouping, input []Series, output *vectorBuilder) error {
	var total summary
	for _, current := range splitIntoGroups(output.limits, input, grouping) {
		var result []Point
		for points := range current.iterateSteps(input) {
			total.reset()
			for _, point := range points {
				total.add(kind, sample{value: point.Value})
			}
			result = append(result, Point{points[0].Timestamp, total.getValue(kind)})
		}
		if err := output.add(current.labels, result); err != nil {
			return err
		}
	}
	return nil
}

// selection is the points that an operator keeps of each series of a vector.
type selection [][]Point

func (s selection) keep(points []memberPoint) {
	for _, point := range points {
		s[point.member] = append(s[point.member], point.Point)
	}
}

func (s selection) write(vector []Series, output *vectorBuilder) error {
	for member, points := range s {
		if err := output.add(vector[member].Labels, points); err != nil {
			return err
		}
	}
	return nil
}

// selectExtremes is topk and bottomk. Of equal values, it keeps those whose labels sort first.
func selectExtremes(count int, isLargest bool, grouping syntax.Grouping, input []Series, output *vectorBuilder) error {
	selected := make(selection, len(input))
	for _, current := range splitIntoGroups(output.limits, input, grouping) {
		for points := range current.iterateSteps(input) {
			sortWithCheckpoints(output.limits, points, func(a, b memberPoint) int {
				return cmp.Or(compareValues(a.Value, b.Value, isLargest), a.member-b.member)
			})
			selected.keep(points[:min(count, len(points))])
		}
	}
	return selected.write(input, output)
}

// setLabel returns a copy of labels in which name has value, or is missing if value is empty.
func setLabel(labels model.Labels, name, value string) model.Labels {
	labels = slices.DeleteFunc(slices.Clone(labels), func(label model.Label) bool { return label.Name == name })
	if value != "" {
		labels = append(labels, model.Label{Name: name, Value: value})
		labels.Sort()
	}
	return labels
}

// replaceLabel is label_replace. pattern prefers the longest match, so it covers the whole value if any match does.
func replaceLabel(node *syntax.LabelReplace, pattern *regexp.Regexp, input []Series, output *vectorBuilder) error {
	for _, series := range input {
		labels, source := series.Labels, series.Labels.Get(node.Source)
		if bounds := pattern.FindStringSubmatchIndex(source); bounds != nil && bounds[0] == 0 && bounds[1] == len(source) {
			if strings.Count(node.Replacement, "$")*len(source) > maxReplacementBytes {
				return status.Errorf(status.InvalidArgument,
					"label_replace may give the label %s more than %d bytes", node.Target, maxReplacementBytes)
			}
			labels = setLabel(labels, node.Target, string(model.ReplaceInvalidUTF8(pattern.ExpandString(nil, node.Replacement, source, bounds))))
		}
		if err := output.add(labels, series.Points); err != nil {
			return err
		}
	}
	return nil
}
