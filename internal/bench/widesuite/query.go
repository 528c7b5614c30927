// Package widesuite defines the queries that are measured on workload.ContentWide, in LogQL and in LogsQL, and
// computes their expected answers from the properties of the generated lines.
package widesuite

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"
	"strconv"

	"ringlog/internal/bench/workload"
)

// kind is the form of the answer to a Query.
type kind int

const (
	kindSum kind = iota
	kindMax
	kindMean
	kindQuantile
	kindLines
	kindExport
	kindLabelNames
	kindPodNames
	kindSeries
)

// Query is one query of the suite.
type Query struct {
	Name string

	kind kind
	// format selects the streams, by workload.Line.GetFormatName. If it is empty, it selects all.
	format string
	// In logQL, $S stands for the selector and $R for the range. logsQL follows the selector.
	logQL, logsQL string
	// parsedLogsQL replaces logsQL if VictoriaLogs has split the JSON lines into fields, unless it is empty.
	parsedLogsQL string
	// limit is the number of the newest lines that kindLines returns.
	limit int

	selects  func(workload.Line) bool   // nil for all lines
	getGroup func(workload.Line) string // nil for one group
	getValue func(workload.Line) int    // nil for 1
}

// Answer maps each group of a metric to its value, and each line, label, or pod of a series to its multiplicity.
type Answer map[string]float64

// addLine omits text if the server does not return lines as they were sent.
func (a Answer) addLine(timestamp int64, text string, isParsed bool) {
	if isParsed {
		text = ""
	}
	a[strconv.FormatInt(timestamp, 10)+" "+text]++
}

// CheckAnswer returns an error that names one difference between actual and expected, if there is any.
func CheckAnswer(actual, expected Answer) error {
	const tolerance = 1e-12 // for the rounding of a mean
	for _, answer := range []Answer{expected, actual} {
		for key := range answer {
			if !(math.Abs(actual[key]-expected[key]) <= tolerance*expected[key]) {
				return fmt.Errorf("%q has the value %v; expected %v", key, actual[key], expected[key])
			}
		}
	}
	return nil
}

// ComputeAnswer returns the right answer to q over pushes. isParsed is as in Target.
func (q Query) ComputeAnswer(load *workload.Workload, pushes []workload.Push, isParsed bool) Answer {
	lines := q.selectLines(load, pushes)
	answer := Answer{}
	switch q.kind {
	case kindLines:
		newest := slices.SortedFunc(lines, func(a, b workload.Line) int { return cmp.Compare(b.Timestamp, a.Timestamp) })
		for _, line := range newest[:min(len(newest), q.limit)] {
			answer.addLine(line.Timestamp, string(load.AppendText(nil, line)), isParsed)
		}
	case kindExport:
		var text []byte
		for line := range lines {
			text = load.AppendText(text[:0], line)
			answer.addExportedLine(text)
		}
	case kindLabelNames:
		// All streams of one format have the same names.
		for line := range lines {
			for _, label := range load.GetLabels(line) {
				answer[label.Name] = 1
			}
			break
		}
	case kindPodNames, kindSeries:
		for line := range lines {
			answer[load.GetPodName(line)] = 1
		}
	default:
		return q.aggregateLines(lines)
	}
	return answer
}

func (q Query) selectLines(load *workload.Workload, pushes []workload.Push) iter.Seq[workload.Line] {
	return func(yield func(workload.Line) bool) {
		for _, push := range pushes {
			for line := range load.GetLines(push) {
				if q.format != "" && line.GetFormatName() != q.format {
					break // all lines of a push have one format
				}
				if (q.selects == nil || q.selects(line)) && !yield(line) {
					return
				}
			}
		}
	}
}

func (q Query) findGroup(line workload.Line) string {
	if q.getGroup == nil {
		return ""
	}
	return q.getGroup(line)
}

func (q Query) aggregateLines(lines iter.Seq[workload.Line]) Answer {
	answer := Answer{}
	counts := Answer{}
	samples := map[string][]float64{}
	for line := range lines {
		group := q.findGroup(line)
		value := 1.0
		if q.getValue != nil {
			value = float64(q.getValue(line))
		}
		if q.kind == kindMax {
			answer[group] = max(answer[group], value)
		} else {
			answer[group] += value
		}
		if q.kind == kindMean {
			counts[group]++
		}
		if q.kind == kindQuantile {
			samples[group] = append(samples[group], value)
		}
	}
	for group, values := range samples {
		answer[group] = computeQuantile(values)
	}
	for group, count := range counts {
		answer[group] /= count
	}
	return answer
}
