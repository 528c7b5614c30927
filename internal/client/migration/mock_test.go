package migration

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	prometheus "github.com/prometheus/common/model"

	"ringlog/internal/client"
	"ringlog/internal/logql"
	"ringlog/internal/model"
)

// lokiMock has the limits in Loki's documentation and no cursor. Each response has its own order of equal timestamps.
type lokiMock struct {
	mutex    sync.Mutex
	random   *rand.Rand
	entries  []client.Entry
	maxLimit int
	maxRange time.Duration
	// remainingCount is the number of requests before one fails, or negative for no failure.
	remainingCount int
	// hiddenLine is counted, but never returned.
	hiddenLine string
}

const mockDuration = 5 * windowDuration

// newLokiMock returns a mock with repeated lines, an empty window, and timestamps that have more entries than a page.
func newLokiMock(seed uint64) *lokiMock {
	m := &lokiMock{random: rand.New(rand.NewPCG(seed, 0)), maxLimit: 40, maxRange: 7 * time.Hour, remainingCount: -1}
	for index := range 400 {
		timestamp := []int64{0, windowDuration - 1, windowDuration, 4*windowDuration + m.random.Int64N(3e6), 3*windowDuration + m.random.Int64N(windowDuration)}[index%5]
		labels := model.Labels{{Name: "app", Value: fmt.Sprint("a.", index%7)}, {Name: "pod", Value: "\"p\n"}}[:1+index%2]
		m.entries = append(m.entries, client.Entry{Labels: labels, Timestamp: timestamp, Line: strconv.Itoa(m.random.IntN(9))})
	}
	return m
}

func (m *lokiMock) applyChange(change func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
}

var countQueryPattern = regexp.MustCompile(`^sum\(count_over_time\((.*) \[(\w+)\]\)\)$`)

func (m *lokiMock) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	getTime := func(name string) int64 {
		parsed, _ := time.Parse(time.RFC3339, request.FormValue(name))
		return parsed.UnixNano()
	}
	expression, start, end := request.FormValue("query"), getTime("start"), getTime("end")
	limit, _ := strconv.Atoi(request.FormValue("limit"))
	countQuery := countQueryPattern.FindStringSubmatch(expression)
	var durationError error
	if countQuery != nil {
		var window prometheus.Duration
		window, durationError = prometheus.ParseDuration(countQuery[2])
		expression, start, end = countQuery[1], getTime("time")+1-int64(window), getTime("time")+1
	}
	selector, err := logql.ParseSelector(expression)
	switch m.remainingCount--; {
	case m.remainingCount == -1:
		http.Error(writer, "restarting", http.StatusServiceUnavailable)
		return
	case limit > m.maxLimit:
		err = fmt.Errorf("max entries limit per query exceeded, limit > max_entries_limit (%d > %d)", limit, m.maxLimit)
	case end-start > int64(m.maxRange):
		err = fmt.Errorf("the query time range exceeds the limit (limit: %s)", m.maxRange)
	}
	if err = cmp.Or(err, durationError); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	selected := slices.DeleteFunc(slices.Clone(m.entries), func(entry client.Entry) bool {
		return entry.Timestamp < start || entry.Timestamp >= end || !selector.Matches(model.AppendStreamKey(nil, entry.Labels)) || countQuery == nil && entry.Line == m.hiddenLine
	})
	if countQuery != nil {
		fmt.Fprintf(writer, `{"data":{"resultType":"vector","result":[{"metric":{},"value":[0,"%d"]}]}}`, len(selected))
		return
	}
	m.random.Shuffle(len(selected), func(i, j int) { selected[i], selected[j] = selected[j], selected[i] })
	slices.SortFunc(selected, func(a, b client.Entry) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	streams := []any{}
	for _, entry := range slices.Backward(selected[:min(limit, len(selected))]) {
		value := []any{strconv.FormatInt(entry.Timestamp, 10), entry.Line, map[string]any{"structuredMetadata": map[string]string{"id": entry.Line}}}
		streams = append(streams, map[string]any{"stream": entry.Labels.Map(), "values": []any{value}})
	}
	_ = json.NewEncoder(writer).Encode(map[string]any{"data": map[string]any{"resultType": "streams", "result": streams}})
}

func newClient(t *testing.T, handler http.Handler) *client.Client {
	t.Helper()
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	created, err := client.New(client.Config{URL: server.URL, HTTPClient: server.Client()})
	requireError(t, err, "")
	return created
}
