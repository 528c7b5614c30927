package ruler

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/status"
)

// The compared minutes span the boundary between two range queries.
func TestReplayAgreesWithTheEvaluator(t *testing.T) {
	const firstMinute, lastMinute = replayStepCount - 30, replayStepCount + 30
	e := newTestEvaluator(t)
	e.ruler.config.AlertmanagerURLs = ""
	runner, random := e.newRunner(), rand.New(rand.NewPCG(1, 2))
	isPresent, expected, actual := map[int]bool{}, map[int]bool{}, map[int]bool{}
	for minute := firstMinute; minute <= lastMinute; minute++ {
		var pods []string
		if isPresent[minute] = random.IntN(5) < 3; isPresent[minute] {
			pods = []string{"a"}
		}
		expected[minute] = e.evaluate(runner, minute, pods...) == "ok firing"
	}
	firings, err := ReplayRule(runner.group, runner.group.Rules[0], startTime, startTime.Add(lastMinute*time.Minute),
		func(_ string, start, end time.Time, step time.Duration) ([]logql.Series, error) {
			require.Equal(t, 50, start.Second())
			series := logql.Series{Labels: model.Labels{{Name: "pod", Value: "a"}}}
			for instant := start; !instant.After(end); instant = instant.Add(step) {
				if isPresent[int(instant.Sub(startTime).Round(step)/step)] {
					series.Points = append(series.Points, logql.Point{Timestamp: instant.UnixNano(), Value: 2048})
				}
			}
			return []logql.Series{series}, nil
		})
	if err != nil || len(firings) < 2 {
		t.Fatalf("expected several firings, actual %v and error %v", firings, err)
	}
	for minute := range expected {
		now := startTime.Add(time.Duration(minute) * time.Minute)
		actual[minute] = slices.ContainsFunc(firings, func(f Firing) bool { return !now.Before(f.Start) && (f.End.IsZero() || now.Before(f.End)) })
	}
	require.Equal(t, expected, actual)
}

const flowGroup = "{name: g, rules: [{alert: A, expr: vector(1)}]}"

var groupCountsByFile = map[string]int{
	"": 0, exampleGroup + flowGroup: 2, "namespace: shop\ngroups: [&g " + flowGroup + ", *g]": 2, "name: [" + flowGroup + "]": 1,
	"namespace: [" + flowGroup + "]": 1, "groups: [{name: empty, rules: []}, " + flowGroup + "]": 1,
}

func TestRuleFilesHaveSeveralForms(t *testing.T) {
	for text, expectedCount := range groupCountsByFile {
		if groups, err := ParseFile([]byte(text)); err != nil || len(groups) != expectedCount {
			t.Errorf("%q: expected %d groups, actual %d and error %v", text, expectedCount, len(groups), err)
		}
	}
	if _, err := ParseFile([]byte("groups: [{name: g, rule: []}]")); err == nil || !strings.Contains(err.Error(), "field rule not found") {
		t.Errorf("expected an error with the unknown key, actual %v", err)
	}
}

func FuzzAcceptedGroupCanBeStoredAndEvaluated(f *testing.F) {
	f.Add(exampleGroup)
	for text := range groupCountsByFile {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		groups, _ := ParseFile([]byte(text))
		if group, err := parseTestGroup(text); err == nil {
			groups = append(groups, group)
		} else {
			require.Equal(t, status.InvalidArgument, status.GetCode(err))
		}
		codec := newRulesDocument(nil, "").Codec
		data, err := codec.Encode(Namespaces{"n": groups}, 1)
		require.Equal(t, nil, err)
		decoded, _, err := codec.Decode(data)
		if difference := cmp.Diff(groups, decoded["n"], cmpopts.EquateEmpty()); difference != "" || err != nil {
			t.Fatalf("error %v; -parsed +stored:\n%s", err, difference)
		}
		for _, group := range groups {
			if rule := group.Rules[0]; rule.Alert != "" {
				_, err := buildAlerts(rule, newNumberedSeries("", 1), maxTenantAlertBytes, nil)
				require.Equal(t, nil, err)
			}
		}
	})
}
