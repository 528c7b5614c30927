// Package differential compares the answers of a real cluster with those of a naive LogQL evaluator, for random
// queries over random data. Each query is generated together with a function that computes its result, so the
// evaluator shares no code with the product, not even a parser.
//
//	go test ./test/differential -seeds 500 -first-seed 1000
package differential

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/require"
)

var (
	seedCount     = flag.Uint64("seeds", 12, "number of seeds; each has its own tenant, data and queries")
	firstSeed     = flag.Uint64("first-seed", 1, "first seed")
	serveArgument = flag.String("serve-arg", "", "further argument of each node, such as an experimental switch")
)

const (
	nodeCount       = 4
	roundCount      = 6
	queriesPerRound = 20
	// compactedRound starts with a compaction, by when the data is large enough to be stored as columns.
	compactedRound = 3
)

func TestClusterMatchesNaiveEvaluator(t *testing.T) {
	clustertest.MarkSmokeTest(t)
	if testing.Short() {
		*seedCount = 1
	}
	nodeURLs := clustertest.Start(t, localcluster.Config{NodeCount: nodeCount, ServeArguments: strings.Fields(*serveArgument)}).GetNodeURLs()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			s := scenario{generator: newGenerator(seed), t: t, nodeURLs: nodeURLs, tenant: fmt.Sprint("seed-", seed)}
			for round := range roundCount {
				if round == compactedRound {
					s.compact()
				}
				s.changeStoredData()
				for range queriesPerRound {
					pick(s.generator, s.verifyLogQuery, s.verifyMetricQuery, s.verifyMetricQuery)()
				}
			}
		})
	}
}

func TestMain(m *testing.M) { clustertest.Main(m) }

// scenario is the client of one seed.
type scenario struct {
	*generator
	t        *testing.T
	nodeURLs []string
	tenant   string
	// senders holds a function for each push, which sends it through a random node.
	senders []func()
}

func (s *scenario) sendRequest(path, idempotencyKey string, body []byte) (status int, response []byte) {
	request, err := http.NewRequestWithContext(s.t.Context(), http.MethodPost, pick(s.generator, s.nodeURLs...)+path, bytes.NewReader(body))
	require.NoError(s.t, err)
	request.Header = http.Header{"X-Scope-Orgid": {s.tenant}, "Content-Type": {"application/json"}, "Idempotency-Key": {idempotencyKey}}
	reply, err := http.DefaultClient.Do(request)
	require.NoError(s.t, err)
	defer reply.Body.Close()
	response, err = io.ReadAll(reply.Body)
	require.NoError(s.t, err)
	return reply.StatusCode, response
}

func (s *scenario) requireSuccess(path, idempotencyKey string, body []byte) {
	if status, response := s.sendRequest(path, idempotencyKey, body); status >= http.StatusMultipleChoices {
		s.t.Fatalf("%s: status %d: %s", path, status, response)
	}
}

func (s *scenario) formatTime(offset time.Duration) string {
	return strconv.FormatInt(s.origin.Add(offset).UnixNano(), 10)
}

func (s *scenario) pushNewEntries() {
	entries := s.generatePush()
	var streams []any
	for _, e := range entries {
		streams = append(streams, map[string]any{"stream": s.streams[e.streamIndex], "values": [][]any{{s.formatTime(e.timestamp), e.line, e.metadata}}})
	}
	body, err := json.Marshal(map[string]any{"streams": streams})
	require.NoError(s.t, err)
	key := pick(s.generator, "", strconv.Itoa(len(s.senders)))
	send := func() { s.requireSuccess("/loki/api/v1/push", key, body) }
	send()
	s.entries, s.senders = append(s.entries, entries...), append(s.senders, send)
}

func (s *scenario) compact() {
	s.requireSuccess("/admin/flush", "", nil)
	s.requireSuccess("/admin/compact?deletion_delay=0s", "", nil)
}

// changeStoredData spreads new entries and duplicates over replicas, level-0 objects and compacted objects.
func (s *scenario) changeStoredData() {
	s.pushNewEntries()
	for range s.IntN(16) {
		switch choice := s.IntN(30); {
		case choice == 0:
			s.compact()
		case choice < 6:
			s.requireSuccess("/admin/flush", "", nil)
		case choice < 16:
			pick(s.generator, s.senders...)()
		default:
			s.pushNewEntries()
		}
	}
}

// resultSeries is a stream, a matrix series or a vector sample of a response.
type resultSeries struct {
	Stream, Metric labels
	Values         [][2]any
	Value          *[2]any
}

// fetchResult returns the result of a query, after checking that it fails if and only if expectedErr is not nil.
func (s *scenario) fetchResult(endpoint string, parameters url.Values, expectedErr error) []resultSeries {
	status, body := s.sendRequest("/loki/api/v1/"+endpoint+"?"+parameters.Encode(), "", nil)
	if expectedErr != nil && status == http.StatusBadRequest && !bytes.Contains(body, []byte("parse error")) {
		return nil
	}
	if expectedErr != nil || status != http.StatusOK {
		s.t.Fatalf("%v: expected error: %v; actual status %d: %.300s", parameters, expectedErr, status, body)
	}
	var response struct {
		Data struct{ Result []resultSeries }
	}
	require.NoError(s.t, json.Unmarshal(body, &response))
	return response.Data.Result
}

func (s *scenario) requireEqualResults(parameters url.Values, expected, actual any) {
	if difference := cmp.Diff(expected, actual, cmpopts.EquateApprox(1e-9, 1e-6), cmpopts.EquateNaNs()); difference != "" {
		s.t.Fatalf("%v: -expected +actual:\n%.2000s", parameters, strings.ReplaceAll(difference, `\x00`, " "))
	}
}

func (s *scenario) verifyLogQuery() {
	q := s.generateLogQuery()
	if len(q.stages) > 0 { // The details are free text.
		q.stages = append(q.stages, newMutation("| drop __error_details__", func(*entry) {}))
	}
	start := pick(s.generator, -time.Hour, s.generateTime())
	end := max(start, pick(s.generator, time.Hour, s.generateTime(), start+10*time.Second))
	limit, direction := pick(s.generator, 1, 7, 100, 5000), pick(s.generator, "forward", "backward")
	parameters := url.Values{"query": {q.format()}, "start": {s.formatTime(start)}, "end": {s.formatTime(end)}, "limit": {strconv.Itoa(limit)}, "direction": {direction}}

	entries := slices.DeleteFunc(s.evaluateLogQuery(q), func(e entry) bool { return e.timestamp < start || e.timestamp >= end })
	if direction == "backward" {
		slices.Reverse(entries)
	}
	expected, actual := map[string][][2]any{}, map[string][][2]any{}
	for _, e := range entries[:min(limit, len(entries))] {
		key := e.labels.format()
		expected[key] = append(expected[key], [2]any{s.formatTime(e.timestamp), e.line})
	}
	for _, series := range s.fetchResult("query_range", parameters, nil) {
		if actual[series.Stream.format()] != nil {
			s.t.Fatalf("%v: the stream %v appears twice", parameters, series.Stream)
		}
		actual[series.Stream.format()] = series.Values
	}
	s.requireEqualResults(parameters, expected, actual)
}

func (s *scenario) verifyMetricQuery() {
	var x expression
	if s.IntN(10) == 0 {
		x = s.generateRangeFunction(false)
	} else {
		x = s.generateExpression(s.IntN(4))
	}
	start := s.generateTime().Truncate(time.Millisecond)
	step := pick(s.generator, 500*time.Millisecond, time.Second, 7*time.Second, 30*time.Second)
	end := start + time.Duration(s.IntN(20))*step/2
	endpoint, parameters := "query_range", url.Values{"query": {x.text}, "start": {s.formatTime(start)}, "end": {s.formatTime(end)}, "step": {step.String()}}
	if s.IntN(4) == 0 {
		endpoint, parameters, end = "query", url.Values{"query": {x.text}, "time": {s.formatTime(start)}}, start
	}

	expected, actual := map[string]float64{}, map[string]float64{}
	formatKey := func(series labels, seconds float64) string { return fmt.Sprintf("%s @%.3f", series.format(), seconds) }
	for instant := start; instant <= end; instant += step {
		samples, err := x.evaluate(instant)
		if err != nil {
			s.fetchResult(endpoint, parameters, err)
			return
		}
		for _, result := range samples {
			expected[formatKey(result.labels, instant.Seconds())] = result.value
		}
	}
	for _, series := range s.fetchResult(endpoint, parameters, nil) {
		if series.Value != nil {
			series.Values = append(series.Values, *series.Value)
		}
		for _, point := range series.Values {
			key := formatKey(series.Metric, point[0].(float64)-float64(s.origin.Unix()))
			if _, exists := actual[key]; exists {
				s.t.Fatalf("%v: the sample %q appears twice", parameters, key)
			}
			var err error
			actual[key], err = parseNumber(point[1].(string))
			require.NoError(s.t, err)
		}
	}
	s.requireEqualResults(parameters, expected, actual)
}
