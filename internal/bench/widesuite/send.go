package widesuite

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"time"

	"ringlog/internal/bench/workload"
	"ringlog/internal/client"
)

// Target is a server and the time range to query, in whole seconds, which encloses all lines.
type Target struct {
	Server *client.Client
	// IsParsed means that VictoriaLogs has split the JSON lines into fields.
	IsVictoriaLogs, IsParsed bool
	Start, End               time.Time
	// Step, unless it is 0, makes Ringlog evaluate a metric query for each interval of that length from Start to End.
	Step time.Duration
	// RunCommand runs the ringlog program against Server, and returns its output.
	RunCommand func(ctx context.Context, arguments ...string) ([]byte, error)
}

// listPaths holds the endpoints of the kinds that list labels or streams.
var listPaths = map[kind]struct{ loki, victoriaLogs string }{
	kindLabelNames: {"labels", "stream_field_names"},
	kindPodNames:   {"label/" + workload.PodLabel + "/values", "stream_field_values"},
	kindSeries:     {"series", "streams"},
}

var podPattern = regexp.MustCompile(`.*\b` + workload.PodLabel + `(?:=|":)"([^"]*)".*`)

// addListItem adds a name, a value, or the pod of a stream, which may be in JSON or in the syntax of a selector.
func (a Answer) addListItem(item string) {
	a[strings.Trim(podPattern.ReplaceAllString(item, "$1"), `"`)]++
}

// FetchAnswer returns the answer of target to q.
func (q Query) FetchAnswer(ctx context.Context, target Target) (Answer, error) {
	if target.IsVictoriaLogs {
		return q.fetchLogsQLAnswer(ctx, target)
	}
	return q.fetchLogQLAnswer(ctx, target)
}

// getSelector returns the selector of q. otlpLabel is the server's name for the attribute container.name.
func (q Query) getSelector(otlpLabel string) string {
	if q.format == "" {
		return `{service_name=~".+"}`
	}
	if q.format == workload.FormatNameOTLP {
		return fmt.Sprintf("{%s=%q}", otlpLabel, q.format)
	}
	return fmt.Sprintf("{container=%q}", q.format)
}

func (t Target) fetchBody(ctx context.Context, path string, parameters url.Values) ([]byte, error) {
	parameters.Set("start", t.Start.UTC().Format(time.RFC3339))
	parameters.Set("end", t.End.UTC().Format(time.RFC3339))
	return t.Server.Do(ctx, client.Request{Method: http.MethodGet, Path: path + "?" + parameters.Encode()})
}

func (q Query) fetchLogQLAnswer(ctx context.Context, target Target) (Answer, error) {
	expression := strings.NewReplacer("$S", q.getSelector("container_name"),
		"$R", fmt.Sprintf("[%ds]", cmp.Or(target.Step, target.End.Sub(target.Start))/time.Second)).Replace(q.logQL)
	var result client.Result
	var err error
	switch q.kind {
	case kindLabelNames, kindPodNames:
		return q.fetchLokiList(ctx, target, url.Values{"query": {expression}})
	case kindSeries:
		return q.fetchLokiList(ctx, target, url.Values{"match[]": {expression}})
	case kindExport:
		return fetchExport(ctx, target, expression)
	case kindLines:
		result, err = target.Server.QueryRange(ctx,
			client.Query{Expression: expression, Start: target.Start.UnixNano(), End: target.End.UnixNano(), Limit: q.limit})
	default:
		if target.Step == 0 {
			result, err = target.Server.QueryInstant(ctx, expression, target.End.UnixNano())
		} else {
			result, err = target.Server.QueryRange(ctx,
				client.Query{Expression: expression, Start: target.Start.Add(target.Step).UnixNano(), End: target.End.UnixNano(), Step: target.Step})
		}
	}
	answer := Answer{}
	for _, entry := range result.Entries {
		answer.addLine(entry.Timestamp, entry.Line, false)
	}
	for _, series := range result.Series {
		group := ""
		for _, label := range series.Labels {
			group += label.Value
		}
		for _, sample := range series.Samples {
			key := group
			if target.Step > 0 {
				key = formatStepGroup(group, sample.Timestamp)
			}
			answer[key] += sample.Value
		}
	}
	return answer, err
}

func (q Query) fetchLokiList(ctx context.Context, target Target, parameters url.Values) (Answer, error) {
	body, err := target.fetchBody(ctx, "/loki/api/v1/"+listPaths[q.kind].loki, parameters)
	var response struct{ Data []json.RawMessage }
	err = cmp.Or(err, json.Unmarshal(body, &response))
	answer := Answer{}
	for _, item := range response.Data {
		answer.addListItem(string(item))
	}
	return answer, err
}

func (q Query) fetchLogsQLAnswer(ctx context.Context, target Target) (Answer, error) {
	text := q.logsQL
	if target.IsParsed {
		text = cmp.Or(q.parsedLogsQL, text)
	}
	if q.kind == kindLines {
		text += fmt.Sprintf(" | sort by (_time desc) limit %d", q.limit)
	}
	paths, isList := listPaths[q.kind]
	body, err := target.fetchBody(ctx, "/select/logsql/"+cmp.Or(paths.victoriaLogs, "query"),
		url.Values{"query": {q.getSelector("container.name") + " " + text}, "field": {workload.PodLabel}})
	if err != nil {
		return nil, err
	}
	answer := Answer{}
	if isList {
		var response struct{ Values []struct{ Value string } }
		err = json.Unmarshal(body, &response)
		for _, item := range response.Values {
			answer.addListItem(item.Value)
		}
		return answer, err
	}
	for row := range bytes.Lines(body) {
		if err := q.addLogsQLRow(answer, row, target.IsParsed); err != nil {
			return nil, fmt.Errorf("decode LogsQL row %q: %w", row, err)
		}
	}
	return answer, nil
}

func (q Query) addLogsQLRow(answer Answer, row []byte, isParsed bool) error {
	var fields map[string]string
	if err := json.Unmarshal(row, &fields); err != nil {
		return err
	}
	if q.kind == kindExport {
		answer.addExportedLine([]byte(fields["_msg"]))
		return nil
	}
	if q.kind == kindLines {
		entryTime, err := time.Parse(time.RFC3339, fields["_time"])
		answer.addLine(entryTime.UnixNano(), fields["_msg"], isParsed)
		return err
	}
	value, err := strconv.ParseFloat(fields["_value"], 64)
	delete(fields, "_value")
	group := ""
	for _, text := range fields {
		group += text
	}
	answer[group] += value
	return err
}
