package test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/localcluster"
)

func TestPatterns(t *testing.T) {
	t.Parallel()
	client := startCluster(t, localcluster.Config{NodeCount: 3}).getClient(t, 0, "acme")
	pushLines := func(offset time.Duration, lines ...string) {
		pushed := newStream(labels{"app": "a"}, baseTime, lines...)
		for index := range pushed.Values {
			pushed.Values[index][0] = formatTime(baseTime.Add(offset))
		}
		client.push(pushed)
	}
	const rangeLength = 205*time.Second + 1
	pushLines(-1, "GET /cart status=200")
	// The first slice has more lines than its sample.
	pushLines(0, slices.Repeat([]string{"GET /cart status=200", "GET /cart status=404", "GET /cart status=500", "cache miss"}, 500)...)
	// The lines of the second slice are all sampled, so their steps are exact.
	pushLines(30*time.Second, "ERROR login of alice failed", "ERROR disk full")
	pushLines(40*time.Second, "ERROR login of bob failed", "ERROR login of carol failed", "ERROR login of dave failed")
	pushLines(rangeLength-1, "cache miss")
	pushLines(rangeLength, "cache miss")

	type pattern struct {
		Pattern, Level string
		Samples        [][2]int64
	}
	start, end, second := "start="+formatTime(baseTime), "end="+formatTime(baseTime.Add(rangeLength)), baseTime.Unix()
	actual := decodeData[[]pattern](client.get("patterns", `query={app="a"}`, start, end, "step=10s"))
	requireEqual(t, []pattern{
		{"GET /cart status=<_>", "unknown", [][2]int64{{second, 1500}}},
		{"cache miss", "unknown", [][2]int64{{second, 500}, {second + 200, 1}}},
		{"ERROR login of <_> failed", "error", [][2]int64{{second + 30, 1}, {second + 40, 3}}},
		{"ERROR disk full", "error", [][2]int64{{second + 30, 1}}},
	}, actual)
	requireEqual(t, 4, len(client.queryLines(fmt.Sprintf(`{app="a"} |> %q`, actual[2].Pattern))))

	client.get("patterns", `query={app="a"} |= "disk" | json`, "start=0", "end=9000000000000000000").requireStatus(http.StatusOK, "ERROR disk full")
	client.get("patterns", `query={app="a"}`, start, "end="+formatTime(baseTime)).requireStatus(http.StatusOK, `"data":[]`)
	client.get("patterns", `query=rate({app="a"}[1m])`).requireStatus(http.StatusBadRequest, "log query")
	client.get("patterns").requireStatus(http.StatusBadRequest, "query is required")
}

func TestPatternSampleShrinksToTheMemoryOfASmallNode(t *testing.T) {
	t.Parallel()
	client := startCluster(t, localcluster.Config{NodeCount: 3, MemoryLimit: "256MiB"}).getClient(t, 0, "acme")
	// Each line is its own pattern.
	pushed := newStream(labels{"app": "a"}, baseTime, make([]string, 5000)...)
	for index := range pushed.Values {
		word := strings.Map(func(digit rune) rune { return digit - '0' + 'a' }, fmt.Sprintf("%018d", index))
		pushed.Values[index][0] = formatTime(baseTime.Add(time.Duration(index) * 20 * time.Millisecond))
		pushed.Values[index][1] = strings.Repeat(word+" ", 48)
	}
	client.push(pushed)
	received := client.get("patterns", `query={app="a"}`, "start="+formatTime(baseTime), "end="+formatTime(baseTime.Add(100*time.Second)))
	requireEqual(t, 300, len(decodeData[[]any](received)))
}
