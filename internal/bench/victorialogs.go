package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"ringlog/internal/bench/checker"
	"ringlog/internal/bench/machine"
	"ringlog/internal/bench/workload"
	"ringlog/internal/client"
	"ringlog/internal/model"
)

// mergeQuietPeriod is how long VictoriaLogs must report no merge before its forced merge counts as finished.
const mergeQuietPeriod = time.Second

// victoriaLogsSystem is the API of one VictoriaLogs process.
type victoriaLogsSystem struct {
	workload       *workload.Workload
	server         *client.Client
	parsesMessages bool
}

func (s *victoriaLogsSystem) sendPush(ctx context.Context, node *client.Client, tenant int, push client.Request) error {
	request := client.Request{Method: push.Method, Path: "/insert" + push.Path, Header: push.Header.Clone(), Body: push.Body}
	switch {
	case push.Path == workload.OTLPPath:
		request.Path = "/insert/opentelemetry/v1/logs"
	case s.parsesMessages:
		request.Path += "?_msg_field=msg"
	default:
		request.Path += "?disable_message_parsing=1"
	}
	request.Header.Set("AccountID", strconv.Itoa(tenant))
	_, err := node.Do(ctx, request)
	return err
}

// formatLogsQL translates a log search, or a count with a single interval that groups by stream labels.
func (s *victoriaLogsSystem) formatLogsQL(search checker.Search) string {
	formatTime := func(timestamp int64) string {
		return time.Unix(0, timestamp).UTC().Format("2006-01-02T15:04:05.000000000Z")
	}
	query := fmt.Sprintf("_time:[%s, %s) %s %s", formatTime(search.Start), formatTime(search.End),
		search.GetSelector(s.workload), search.Filter.LogsQL)
	switch labels := search.GetGroupLabels(s.workload); {
	case search.Limit > 0 && search.Forward:
		return fmt.Sprintf("%s | sort by (_time) limit %d", query, search.Limit)
	case search.Limit > 0:
		return fmt.Sprintf("%s | sort by (_time desc) limit %d", query, search.Limit)
	case len(labels) > 0:
		return fmt.Sprintf("%s | stats by (%s) count() as _count", query, strings.Join(labels, ", "))
	}
	return query + " | stats count() as _count"
}

func (s *victoriaLogsSystem) sendSearch(ctx context.Context, node *client.Client, search checker.Search) (client.Result, error) {
	body, err := node.Do(ctx, client.Request{
		Method: http.MethodPost,
		Path:   "/select/logsql/query",
		Header: http.Header{"Content-Type": {"application/x-www-form-urlencoded"}, "Accountid": {strconv.Itoa(search.Tenant)}},
		Body:   []byte(url.Values{"query": {s.formatLogsQL(search)}}.Encode()),
	})
	if err != nil {
		return client.Result{}, err
	}
	result := client.Result{IsMetric: search.Limit == 0}
	for row := range bytes.Lines(body) {
		if err := appendLogsQLRow(&result, row, search.End); err != nil {
			return client.Result{}, fmt.Errorf("decode LogsQL row %q: %w", row, err)
		}
	}
	return result, nil
}

func appendLogsQLRow(result *client.Result, row []byte, sampleTimestamp int64) error {
	var fields map[string]string
	if err := json.Unmarshal(row, &fields); err != nil {
		return err
	}
	line, timeText, countText := fields["_msg"], fields["_time"], fields["_count"]
	metadata := map[string]string{}
	for name, value := range fields {
		if !result.IsMetric && !strings.HasPrefix(name, "_") && !strings.Contains(fields["_stream"], name+"=") {
			metadata[name] = value
			delete(fields, name)
		}
	}
	maps.DeleteFunc(fields, func(name, _ string) bool { return strings.HasPrefix(name, "_") })
	labels := model.LabelsFromMap(fields)
	if result.IsMetric {
		count, err := strconv.ParseFloat(countText, 64)
		samples := []client.Sample{{Timestamp: sampleTimestamp, Value: count}}
		result.Series = append(result.Series, client.Series{Labels: labels, Samples: samples})
		return err
	}
	encodedFields, _ := json.Marshal(map[string]any{"structuredMetadata": metadata}) // strings always marshal
	entryTime, err := time.Parse(time.RFC3339, timeText)
	result.Entries = append(result.Entries, client.Entry{Labels: labels, Timestamp: entryTime.UnixNano(), Line: line, Fields: encodedFields})
	return err
}

// flushData also waits until the in-memory parts are on disk; before that the data directory is far too small.
func (s *victoriaLogsSystem) flushData(ctx context.Context) error {
	if _, err := s.server.Do(ctx, client.Request{Method: http.MethodPost, Path: "/internal/force_flush"}); err != nil {
		return err
	}
	return waitUntil(ctx, func() (bool, error) {
		metrics, err := machine.FetchMetrics(ctx, s.server, metricsTimeout)
		return metrics[`vl_storage_parts{type="storage/inmemory"}`] == 0, err
	})
}

func (s *victoriaLogsSystem) compactData(ctx context.Context) error {
	if _, err := s.server.Do(ctx, client.Request{Method: http.MethodPost, Path: "/internal/force_merge"}); err != nil {
		return err
	}
	return s.waitForBackgroundMerges(ctx)
}

func (s *victoriaLogsSystem) waitForBackgroundMerges(ctx context.Context) error {
	lastMergeTime := time.Now()
	return waitUntil(ctx, func() (bool, error) {
		metrics, err := machine.FetchMetrics(ctx, s.server, metricsTimeout)
		if metrics["vl_active_force_merges"]+metrics["vl_active_merges"] > 0 {
			lastMergeTime = time.Now()
		}
		return time.Since(lastMergeTime) > mergeQuietPeriod, err
	})
}
