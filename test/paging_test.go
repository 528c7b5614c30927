package test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/client"
	"ringlog/internal/localcluster"
)

const cursorHeader = "X-Ringlog-Cursor"

func TestPagingCursor(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	for name, check := range map[string]func(*testing.T, testCluster){
		"parameters": checkCursorParameters,
		"growing timestamp of several pages stays in order": checkGrowingTimestamp,
	} {
		t.Run(name, func(t *testing.T) { check(t, cluster) })
	}
}

func checkCursorParameters(t *testing.T, cluster testCluster) {
	first, second := cluster.getClient(t, 0, "parameters"), cluster.getClient(t, 1, "parameters")
	timestamp := time.Now().Add(-time.Minute)
	first.push(newStream(tailedLabels, timestamp, "1", "2", "3"))
	getPage := func(parameters ...string) response {
		return second.get("query_range", append([]string{"query=" + tailedQuery}, parameters...)...)
	}
	// The requests have the default range, which ends at the time of the first.
	cursor := first.get("query_range", "query="+tailedQuery, "limit=2").header.Get(cursorHeader)
	for rewind, expected := range map[string][]string{"false": {"1"}, "true": {"3", "2", "1"}} {
		page := getPage("cursor="+cursor, "rewind="+rewind)
		requireEqual(t, newStream(nil, timestamp, expected...).Values, decodeData[struct{ Result []stream }](page).Result[0].Values)
		requireEqual(t, "", page.header.Get(cursorHeader))
	}
	for _, malformed := range []string{"x", "%%%", cursor[1:], cursor[:len(cursor)-4], cursor + "AAAA"} {
		getPage("cursor="+malformed).requireStatus(http.StatusBadRequest, "invalid parameter cursor")
	}
	getPage("cursor="+cursor, "direction=forward").requireStatus(http.StatusBadRequest, "another query")
	getPage("rewind=true").requireStatus(http.StatusBadRequest, "requires a cursor")
	getPage("skip=1").requireStatus(http.StatusBadRequest, "skip", "cursor")
	second.get("query_range", "query=vector(1)", "cursor="+cursor).requireStatus(http.StatusBadRequest, "requires a log query")
}

func checkGrowingTimestamp(t *testing.T, cluster testCluster) {
	writer, expected := cluster.getClient(t, 0, "growing"), numberLines("line-", 100)
	writer.push(newStream(tailedLabels, baseTime, expected...))
	reader, err := client.New(client.Config{URL: cluster.Nodes[1].HTTPURL, Tenant: "growing"})
	requireNoError(t, err)
	query := client.Query{
		Expression: tailedQuery + ` | line_format "{{ __line__ }} {{ unixEpochNanos now }}"`,
		Start:      baseTime.UnixNano(), End: baseTime.UnixNano() + 1,
	}
	var actual []string
	times := map[string]bool{}
	for page, err := range reader.QueryPages(t.Context(), query, 15) {
		requireNoError(t, err)
		for _, entry := range page.Entries {
			line, currentTime, _ := strings.Cut(entry.Line, " ")
			actual, times[currentTime] = append(actual, line), true
		}
		writer.push(newStream(tailedLabels, baseTime, numberLines("late-", len(actual))...))
	}
	slices.Reverse(expected)
	requireEqual(t, expected, actual)
	requireEqual(t, 1, len(times))
}
