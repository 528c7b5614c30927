package ruler

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"

	"ringlog/internal/logql"
)

// This file applies the evaluator's state machine to past data, for `ringlog rules test`.

// replayStepCount is the number of evaluations in one range query.
const replayStepCount = 1440

// ParseFile decodes YAML documents that are each one group, or a mapping from names to lists of groups. Both a Prometheus
// rule file and a response of RulesPath have the second form. It omits groups without rules.
func ParseFile(text []byte) (groups []Group, _ error) {
	decoder, err := newCheckedDecoder(text, max(len(text), maxRulesBytes))
	if err != nil {
		return nil, err
	}
	// The strict decoder needs the form of a document in advance.
	formDecoder := yaml.NewDecoder(bytes.NewReader(text))
	for {
		var form struct{ Name, Namespace yaml.Node }
		var file struct {
			Namespace string
			Lists     map[string][]Group `yaml:",inline"`
		}
		err := formDecoder.Decode(&form)
		if errors.Is(err, io.EOF) {
			break
		} else if err == nil && form.Name.Kind == yaml.ScalarNode {
			groups = append(groups, Group{})
			err = decoder.Decode(&groups[len(groups)-1])
		} else if err == nil && form.Namespace.Kind == yaml.SequenceNode {
			err = decoder.Decode(&file.Lists)
		} else if err == nil {
			err = decoder.Decode(&file)
		}
		if err != nil {
			return nil, err
		}
		for _, name := range slices.Sorted(maps.Keys(file.Lists)) {
			groups = append(groups, file.Lists[name]...)
		}
	}
	groups = slices.DeleteFunc(groups, func(group Group) bool { return len(group.Rules) == 0 })
	for _, group := range groups {
		if err := group.validate(func() error { return nil }); err != nil {
			return nil, fmt.Errorf("group %.100q: %w", group.Name, err)
		}
	}
	return groups, nil
}

// Firing is one period in which an alert fires.
type Firing struct {
	Labels string
	// End is zero if the alert still fires at the last evaluation.
	Start, End time.Time
}

// RangeQuery evaluates expression at start, start+step and so on, up to and including end.
type RangeQuery func(expression string, start, end time.Time, step time.Duration) ([]logql.Series, error)

// ReplayRule returns the periods in which an alerting rule of group would have fired between start and end, by their start.
func ReplayRule(group Group, rule Rule, start, end time.Time, query RangeQuery) (firings []Firing, _ error) {
	step, offset := group.getInterval(), time.Duration(group.QueryOffset)
	var alerts alertSet
	openIndexes := map[string]int{}
	for first := start.Add(step - 1).Truncate(step); !first.After(end); first = first.Add(step) {
		stepCount := min(replayStepCount, end.Sub(first)/step+1)
		queryStart := first.Add(-offset)
		matrix, err := query(rule.Expression, queryStart, queryStart.Add((stepCount-1)*step), step)
		if err != nil {
			return nil, err
		}
		vectors := map[time.Duration][]logql.Series{}
		for _, series := range matrix {
			for index, point := range series.Points {
				stepIndex := time.Unix(0, point.Timestamp).Sub(queryStart).Round(step) / step
				vectors[stepIndex] = append(vectors[stepIndex], logql.Series{Labels: series.Labels, Points: series.Points[index : index+1]})
			}
		}
		for stepIndex := range stepCount {
			now := first.Add(stepIndex * step)
			present, err := buildAlerts(rule, vectors[stepIndex], maxTenantAlertBytes, nil)
			if err := cmp.Or(group.checkSeriesCount(len(vectors[stepIndex])), err); err != nil {
				return nil, fmt.Errorf("the evaluation at %s fails: %w", now.UTC().Format(time.RFC3339), err)
			}
			alerts = advanceAlerts(rule, alerts, present, now, maxTenantAlertBytes)
			firings = updateFirings(firings, openIndexes, alerts, now)
		}
		first = first.Add((stepCount - 1) * step)
	}
	slices.SortFunc(firings, func(a, b Firing) int { return cmp.Or(a.Start.Compare(b.Start), cmp.Compare(a.Labels, b.Labels)) })
	return firings, nil
}

// updateFirings ends and begins periods at now. openIndexes holds the index in firings of each alert that was firing.
func updateFirings(firings []Firing, openIndexes map[string]int, alerts alertSet, now time.Time) []Firing {
	for labels, index := range openIndexes {
		if alerts[labels].State != stateFiring {
			firings[index].End = now
			delete(openIndexes, labels)
		}
	}
	for labels, alert := range alerts {
		if _, isOpen := openIndexes[labels]; !isOpen && alert.State == stateFiring {
			openIndexes[labels] = len(firings)
			firings = append(firings, Firing{Labels: labels, Start: now})
		}
	}
	return firings
}
