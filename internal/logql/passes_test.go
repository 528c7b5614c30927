package logql_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"ringlog/internal/logql"
	"ringlog/internal/logql/metric"
	"ringlog/internal/model"
)

// generateVectorQuery returns a query with depth levels of operators.
func generateVectorQuery(random *rand.Rand, depth int) string {
	text := pickOne(random, "count_over_time($S [20ns])", "sum GROUPING (sum_over_time($U [30ns]))", "count GROUPING (rate($S [9ns]))",
		"quantile_over_time(0.5, $U [20ns]) GROUPING", "last_over_time($U [20ns]) GROUPING", "absent_over_time($S [1ns])", "vector(1)")
	if depth > 0 {
		text = pickOne(random, "topk(2, OPERAND)", "bottomk GROUPING (1, OPERAND)", "count(OPERAND)", "count GROUPING (OPERAND)",
			"sum GROUPING (OPERAND)", "stddev GROUPING (OPERAND)", "avg(OPERAND)", "max GROUPING (OPERAND)", "sort(OPERAND)",
			"(OPERAND > 1)", "(OPERAND / OPERAND)", "(OPERAND or on (user) OPERAND)", "(OPERAND unless ignoring (user) OPERAND)",
			"(OPERAND * on (host) group_left (user) topk by (host) (1, OPERAND))", `label_replace(OPERAND, "user", "$1", "host", "(.*)")`)
	}
	for strings.Contains(text, "OPERAND") {
		text = strings.Replace(text, "OPERAND", generateVectorQuery(random, depth-1), 1)
	}
	return strings.Replace(text, "GROUPING", pickOne(random, "by (user)", "by (host)", "by (host, user)", "without (host)", "by ()"), 1)
}

func TestPassesDoNotChangeResults(t *testing.T) {
	random, steps := rand.New(rand.NewPCG(7, 8)), logql.Steps{Start: 10, End: 40, Step: 10}
	var runs []model.Run
	for stream := range 120 {
		runs = append(runs, model.Run{
			Key:     makeKey(map[string]string{"app": "a", "host": fmt.Sprint(stream % 23), "user": fmt.Sprint(stream / 2)}),
			Entries: []model.Entry{{Timestamp: random.Int64N(40), Line: fmt.Append(nil, "v=", float64(random.IntN(30))/10)}},
		})
	}
	dividedCount := 0
	for range 160 {
		text := expandAbbreviations(generateVectorQuery(random, 1+random.IntN(3)))
		plan := parseQuery(t, text).Metric
		load := func(leafIndex int, filters []metric.SeriesFilter) (partial *logql.Partial, err error) {
			partial = plan.Leaves()[leafIndex].NewPartial(steps, logql.Limits{})
			partial.SetFilters(filters)
			for index := 0; index < len(runs) && err == nil; index++ {
				err = partial.Add(runs[index])
			}
			return partial, err
		}
		limits := logql.Limits{MaxBytes: pickOne[int64](random, 10<<10, 30<<10)}
		expected, expectedError := evaluateCells(t, text, steps, logql.Limits{}, runs)
		actual, err := plan.EvaluateInPasses(t.Context(), steps, load, limits)
		if metric.IsLimitError(err) || expectedError != nil && err != nil {
			continue
		}
		if err != nil || expectedError != nil || fmt.Sprint(expected) != fmt.Sprint(actual) {
			t.Fatalf("%s: expected %v and error %v, actual %v and error %v", text, expected, expectedError, actual, err)
		}
		if _, err := evaluateCells(t, text, steps, limits, runs); metric.IsLimitError(err) {
			dividedCount++
		}
	}
	if dividedCount < 12 {
		t.Errorf("%d queries needed passes; expected at least 12", dividedCount)
	}
}

// An operator between a leaf and its aggregation makes the evaluator build the whole vector, without a reducer.
func TestReducersAgreeWithWholeVectors(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	run := model.Run{Key: makeKey(map[string]string{"app": "a"})}
	for index := range 1500 {
		line := fmt.Appendf(nil, "v=%s %s=%s%d %s", pickOne(random, "1", "2", "2", "NaN", fmt.Sprint(float64(random.IntN(30))/10)),
			pickOne(random, "user", "user", "u"), pickOne(random, "", strings.Repeat("long", 12)), random.IntN(200), pickOne(random, "", "zone=z"))
		run.Entries = append(run.Entries, model.Entry{Timestamp: int64(index / 40), Line: line})
	}
	for range 24 {
		operand := expandAbbreviations(pickOne(random, "sum by (user, u, zone) (count_over_time($S | logfmt [30ns]))", "max_over_time($U [30ns])"))
		format := pickOne(random, "topk(1, %s)", "topk(7, %s)", "bottomk(7, %s)", "bottomk(300, %s)", "count(%s)", "avg(%s)", "min(%s)")
		steps := pickOne(random, logql.Steps{Start: 10, End: 40, Step: 10}, logql.Steps{Start: 35, End: 35})
		actual, err := evaluateCells(t, fmt.Sprintf(format, operand), steps, logql.Limits{}, []model.Run{run})
		expected, expectedError := evaluateCells(t, fmt.Sprintf(format, operand+" * 1"), steps, logql.Limits{}, []model.Run{run})
		if err != nil || expectedError != nil || len(actual.Series) == 0 || fmt.Sprint(actual) != fmt.Sprint(expected) {
			t.Fatalf("%s of %s: expected %v and error %v, actual %v and error %v", format, operand, expected, expectedError, actual, err)
		}
	}
}
