package logql_test

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/slowtest"
)

func pickOne[Item any](random *rand.Rand, items ...Item) Item { return items[random.IntN(len(items))] }

// splitIntoCells cuts runs by stream and by time, and shuffles the pieces.
func splitIntoCells(random *rand.Rand, runs []model.Run) [][]model.Run {
	cells := make([][]model.Run, 1+random.IntN(4))
	for _, run := range runs {
		for start, end := 0, 1; end <= len(run.Entries); end++ {
			if end == len(run.Entries) || run.Entries[end].Timestamp != run.Entries[end-1].Timestamp && random.IntN(3) == 0 {
				cell := &cells[random.IntN(len(cells))]
				*cell = slices.Insert(*cell, random.IntN(len(*cell)+1), model.Run{Key: run.Key, Entries: run.Entries[start:end]})
				start = end
			}
		}
	}
	return cells
}

func sumExactly(values []float64) *big.Rat {
	total := new(big.Rat)
	for _, value := range values {
		total.Add(total, new(big.Rat).SetFloat64(value))
	}
	return total
}

func roundRational(value *big.Rat) float64 {
	rounded, _ := value.Float64()
	return rounded
}

func computeVarianceNaively(values []float64) float64 {
	count := big.NewRat(int64(len(values)), 1)
	mean, total := new(big.Rat).Quo(sumExactly(values), count), new(big.Rat)
	for _, value := range values {
		difference := new(big.Rat).Sub(new(big.Rat).SetFloat64(value), mean)
		total.Add(total, difference.Mul(difference, difference))
	}
	return roundRational(total.Quo(total, count))
}

// naiveFunctions maps a query template to its value for the samples of one window, in time and stream order.
var naiveFunctions = map[string]func(values []float64) float64{
	"sum(count_over_time($S %s))":   func(values []float64) float64 { return float64(len(values)) },
	"sum(sum_over_time($U %s))":     func(values []float64) float64 { return roundRational(sumExactly(values)) },
	"max(max_over_time($U %s))":     slices.Max[[]float64],
	"min_over_time($U %s) by ()":    slices.Min[[]float64],
	"first_over_time($U %s) by ()":  func(values []float64) float64 { return values[0] },
	"last_over_time($U %s) by ()":   func(values []float64) float64 { return values[len(values)-1] },
	"stdvar_over_time($U %s) by ()": computeVarianceNaively,
	"avg_over_time($U %s) by ()": func(values []float64) float64 {
		return roundRational(new(big.Rat).Quo(sumExactly(values), big.NewRat(int64(len(values)), 1)))
	},
	"quantile_over_time(0.75, $U %s) by ()": func(values []float64) float64 {
		slices.Sort(values)
		rank := 0.75 * float64(len(values)-1)
		if values[int(rank)] == values[int(math.Ceil(rank))] {
			return values[int(rank)]
		}
		weight := rank - math.Floor(rank)
		return float64(values[int(rank)]*(1-weight)) + float64(values[int(math.Ceil(rank))]*weight)
	},
}

// generateSamples returns runs in key order, and their values in time and stream order.
func generateSamples(random *rand.Rand) (runs []model.Run, samples []logql.Point) {
	for stream := range 3 {
		scale := pickOne(random, 1, 1, 1, 1, 1e289, 1e-100)
		run := model.Run{Key: makeKey(map[string]string{"app": "a", "host": fmt.Sprint(stream)})}
		for timestamp := int64(-60); timestamp < 100; timestamp += random.Int64N(pickOne[int64](random, 2, 30)) {
			value := float64(random.IntN(200)-100) * pickOne(random, 0.1, 1, 1e-9, 1e17) * scale
			run.Entries = append(run.Entries, model.Entry{Timestamp: timestamp, Line: fmt.Append(nil, "v=", value), Position: uint32(len(run.Entries))})
			samples = append(samples, logql.Point{Timestamp: timestamp, Value: value})
		}
		runs = append(runs, run)
	}
	slices.SortStableFunc(samples, func(a, b logql.Point) int { return int(a.Timestamp - b.Timestamp) })
	return runs, samples
}

func generateWindow(random *rand.Rand) (steps logql.Steps, length, offset int64, text string) {
	steps = logql.Steps{Start: random.Int64N(60), Step: 1 + random.Int64N(9)}
	steps.End = steps.Start + random.Int64N(pickOne[int64](random, 10, 60))
	length, offset = 1+random.Int64N(pickOne[int64](random, 10, 100)), random.Int64N(20)-5
	return steps, length, offset, fmt.Sprintf("[%dns] offset %dns", length, offset)
}

func TestRangeFunctionsEqualNaiveEvaluation(t *testing.T) {
	slowtest.SkipIfShort(t)
	for template, computeNaively := range naiveFunctions {
		random := rand.New(rand.NewPCG(1, 2))
		for range 150 {
			runs, samples := generateSamples(random)
			steps, length, offset, window := generateWindow(random)
			var expected, actual []logql.Point
			for now := steps.Start; now <= steps.End; now += steps.Step {
				var values []float64
				for _, sample := range samples {
					if now-offset-length < sample.Timestamp && sample.Timestamp <= now-offset {
						values = append(values, sample.Value)
					}
				}
				if len(values) > 0 {
					expected = append(expected, logql.Point{Timestamp: now, Value: computeNaively(values)})
				}
			}
			text := expandAbbreviations(fmt.Sprintf(template, window))
			result, err := evaluateCells(t, text, steps, logql.Limits{}, splitIntoCells(random, runs)...)
			for _, series := range result.Series {
				actual = append(actual, series.Points...)
			}
			if difference := cmp.Diff(expected, actual); err != nil || difference != "" {
				t.Fatalf("%s at %+v: %v (-expected +actual):\n%s", text, steps, err, difference)
			}
		}
	}
}

func TestRangeQueryEqualsInstantQueriesHoweverSplit(t *testing.T) {
	slowtest.SkipIfShort(t)
	random := rand.New(rand.NewPCG(3, 4))
	for range 200 {
		runs, _ := generateSamples(random)
		steps, _, _, window := generateWindow(random)
		text := expandAbbreviations(strings.ReplaceAll(pickOne(random,
			"rate_counter($U W)", "stddev_over_time($U W)", "topk(2, rate($U W))", "absent_over_time($S W)",
			"avg(bytes_rate($S W))", "rate($S W) / on () group_left sum(rate($S W))",
			`rate({host="1"} W) or on () rate({host="2"} W)`), "W", window))
		actual, expected := map[string][]logql.Point{}, map[string][]logql.Point{}
		collect := func(points map[string][]logql.Point, steps logql.Steps, cells ...[]model.Run) {
			result, err := evaluateCells(t, text, steps, logql.Limits{}, cells...)
			if err != nil {
				t.Fatal(err)
			}
			for _, series := range result.Series {
				points[series.Labels.String()] = append(points[series.Labels.String()], series.Points...)
			}
		}
		collect(actual, steps, splitIntoCells(random, runs)...)
		for now := steps.Start; now <= steps.End; now += steps.Step {
			collect(expected, logql.Steps{Start: now, End: now}, runs)
		}
		if difference := cmp.Diff(expected, actual); difference != "" {
			t.Fatalf("%s at %+v (-instant +range):\n%s", text, steps, difference)
		}
	}
}

var randomNames = []string{"a", "b", "a_extracted", "a_b", "detected_level", "namespace", "__error__", "__error_details__"}

func generateLabels(random *rand.Rand) map[string]string {
	labels := map[string]string{}
	for range random.IntN(3) {
		labels[pickOne(random, randomNames...)] = pickOne(random, "1", "2", "a", "b")
	}
	return labels
}

func generateLine(random *rand.Rand) []byte {
	isJSON := random.IntN(2) == 0
	var fields []string
	for range random.IntN(4) {
		name, value := pickOne(random, randomNames...), pickOne(random, "1", "2", `"a"`, `"\u0031"`, `""`, `{"b":1}`)
		if isJSON {
			fields = append(fields, fmt.Sprintf("%q:%s", name, value))
		} else {
			fields = append(fields, name+"="+value)
		}
	}
	if isJSON {
		return []byte("{" + strings.Join(fields, ",") + pickOne(random, "}", "}", "", `,"_entry":"b=2"}`))
	}
	return []byte(strings.Join(fields, " "))
}

func generateStages(random *rand.Rand) string {
	stages := ""
	for range random.IntN(6) {
		stage := pickOne(random, "| json", "| json", "| logfmt", "| logfmt --strict --keep-empty", "| unpack",
			`| json $1="$2"`, `| logfmt $1="$2"`, `| pattern "<$1>=<$2>"`, "| regexp `=(?P<$1>.)`", `| $1="1"`, `| $1=""`,
			`| $1!="a"`, `| $1 > 1`, `| $1="2" or $2=ip("::1")`, "| drop $1", `| drop $1="1", $2`, "| drop __error__",
			"| keep $1, $2", `| keep $1="1"`, "| label_format $1=$2", `| label_format $1="{{.$2}}"`,
			`| line_format "b={{.$1}}"`, `| line_format "{{len .}}"`, `|= "1"`, `!~ "a.2"`)
		stages += strings.NewReplacer("$1", pickOne(random, randomNames...), "$2", pickOne(random, randomNames...)).Replace(stage) + " "
	}
	return stages
}

// A line_format that reads all labels turns off projection, value guards and the reordering of line filters.
const readAllLabels = `| line_format "{{if len .}}{{end}}{{__line__}}" `

func TestProjectionDoesNotChangeResults(t *testing.T) {
	slowtest.SkipIfShort(t)
	random := rand.New(rand.NewPCG(5, 6))
	for range 4000 {
		var runs []model.Run
		for range 4 {
			labels := generateLabels(random)
			labels["app"] = "a"
			run := model.Run{Key: makeKey(labels)}
			for range 4 {
				run.Entries = append(run.Entries, model.Entry{
					Line: generateLine(random), Metadata: makeMetadata(generateLabels(random)), Level: model.Level(random.IntN(2)),
				})
			}
			runs = append(runs, run)
		}
		stages, name := generateStages(random)+"| drop __error__ ", pickOne(random, randomNames...)
		optimized := parseQuery(t, `{app="a"} `+stages).Log.NewProcessor()
		reference := parseQuery(t, `{app="a"} `+readAllLabels+stages+`| line_format "{{len .}}" |~ "."`).Log.NewProcessor()
		expected, actual := map[string]float64{}, map[string]float64{}
		for _, run := range runs {
			optimized.SetStream(run.Key)
			reference.SetStream(run.Key)
			for _, entry := range run.Entries {
				isKept := reference.Matches(&entry)
				if optimized.Matches(&entry) != isKept {
					t.Fatalf("%s on %s %q %q: Matches is %v", stages, run.Key.Labels(), entry.Metadata, entry.Line, !isKept)
				}
				if !isKept {
					continue
				}
				labels := reference.Materialize(&entry).Labels()
				if actual := optimized.Materialize(&entry).Labels(); !slices.Equal(actual, labels) {
					t.Fatalf("%s on %q gives %s; expected %s", stages, entry.Line, actual, labels)
				}
				expected[labels.Get(name)]++
			}
		}
		text := fmt.Sprintf(`sum by (%s) (count_over_time({app="a"} %s [1s]))`, name, stages)
		result, err := evaluateCells(t, text, logql.Steps{}, logql.Limits{}, runs)
		for _, series := range result.Series {
			actual[series.Labels.Get(name)] = series.Points[0].Value
		}
		if difference := cmp.Diff(expected, actual); err != nil || difference != "" {
			t.Fatalf("%s: %v (-expected +actual):\n%s", text, err, difference)
		}
	}
}
