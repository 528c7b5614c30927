package test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"ringlog/internal/localcluster"
)

func TestPatternsCountAndSelectTheirLines(t *testing.T) {
	t.Parallel()
	client := startCluster(t, localcluster.Config{NodeCount: 3}).getClient(t, 0, "acme")
	var lines []string
	for index := range 12 {
		lines = append(lines, fmt.Sprintf(`{"level":"info","path":"/cart/%d","ms":%d.5}`, index, index))
	}
	lines = append(lines, "user ann logged in", "user bob logged in", "user <eve> logged in",
		"error: timeout\n\tat a", "error: refused\n\tat b\n\tat c", "ratio: "+strings.Repeat("é", 600))
	client.push(newStream(labels{"app": "a"}, baseTime, lines...))
	type pattern struct {
		Pattern, Level string
		Samples        [][2]int64
	}
	actual := decodeData[[]pattern](client.get("patterns", `query={app="a"}`, "start="+formatTime(baseTime.Add(-time.Hour)), "end="+formatTime(baseTime.Add(time.Minute)), "step=10s"))
	newSamples := func(count int64) [][2]int64 { return [][2]int64{{baseTime.Unix(), count}} }
	requireEqual(t, []pattern{
		{`{"level":"info","path":"<_>","ms":<_>}`, "info", newSamples(12)}, {"user <_> logged in", "unknown", newSamples(3)},
		{"error: <_>", "error", newSamples(2)}, {"ratio: <_>", "unknown", newSamples(1)},
	}, actual)
	for _, found := range actual {
		requireEqual(t, int(found.Samples[0][1]), len(client.queryLines(`{app="a"} |> `+strconv.Quote(found.Pattern))))
	}

	// The level is a stream label, and each step has a third of a line of each pattern.
	for index := range 60 {
		client.push(newStream(labels{"app": "b", "detected_level": "warn"}, baseTime.Add(time.Duration(index)*time.Second), []string{"a", "b=c", "d: e"}[index%3]))
	}
	totals := map[string]int64{}
	for _, found := range decodeData[[]pattern](client.get("patterns", `query={app="b"}`, "start="+formatTime(baseTime), "end="+formatTime(baseTime.Add(time.Minute)))) {
		for _, sample := range found.Samples {
			totals[found.Level+" "+found.Pattern] += sample[1]
		}
	}
	requireEqual(t, map[string]int64{"warn a": 20, "warn b=c": 20, "warn d: e": 20}, totals)
}
