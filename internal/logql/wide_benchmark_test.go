package logql_test

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"

	"ringlog/internal/bench/workload"
	"ringlog/internal/block"
	"ringlog/internal/logql"
	"ringlog/internal/logql/internal/blocktest"
	"ringlog/internal/model"
)

const (
	wideLineCount = 60_000
	wideStart     = 1_800_000_000 * second
	accessPattern = "| pattern `<_> \"<method> <_> HTTP/1.1\" <status> <size> <_>`"
)

var wideQueries = []struct{ format, name, text string }{
	{workload.FormatNameJSON, "filter", "sum(count_over_time($S | json | status >= 500 [1h]))"},
	{workload.FormatNameJSON, "or", "sum(count_over_time($S | json | status >= 500 or duration_ms > 900 or http_bytes < 9 [1h]))"},
	{workload.FormatNameJSON, "group", "sum by (region) (count_over_time($S | json [1h]))"},
	{workload.FormatNameJSON, "unwrap", "sum(sum_over_time($S | json | unwrap duration_ms [1h]))"},
	{workload.FormatNameJSON, "quantile", "quantile_over_time(0.99, $S | json | unwrap duration_ms [1h]) by (status)"},
	{workload.FormatNameJSON, "topk", "topk(10, sum by (request_id) (count_over_time($S | json [1h])))"},
	{workload.FormatNameJSON, "id", "sum(count_over_time($S | json | event_id=`3f2a9c1e-77b0-4d52-9e41-0c5d8a6b2f13` [1h]))"},
	{workload.FormatNameJSON, "regexp", "sum(count_over_time($S |~ `time(out|d out) after [0-9]+ms` [1h]))"},
	{workload.FormatNameJSON, "regexp_few", "sum(count_over_time($S |~ `time(out|d out) after [0-9]+7ms` [1h]))"},
	{workload.FormatNameJSON, "regexp_key", "sum(count_over_time($S |~ `\"status\":5\\d\\d` [1h]))"},
	{workload.FormatNameJSON, "unpack", "sum(count_over_time($S | unpack |= `connection reset` [1h]))"},
	{workload.FormatNameJSON, "template", "sum(count_over_time($S | json | line_format `{{.region}} {{.status}}` |= `1 5` [1h]))"},
	{workload.FormatNameLogfmt, "levels", "sum by (detected_level) (count_over_time($S [1h]))"},
	{workload.FormatNameLogfmt, "pods", "sum by (pod) (count_over_time($S [1h]))"},
	{workload.FormatNameLogfmt, "any_case", "sum(count_over_time($S |~ `(?i)Connection Reset` [1h]))"},
	{workload.FormatNameLogfmt, "group", "sum by (method) (count_over_time($S | logfmt [1h]))"},
	{workload.FormatNameAccess, "pattern", "sum by (method) (count_over_time($S " + accessPattern + " [1h]))"},
	{workload.FormatNameAccess, "pattern_unwrap", "sum(sum_over_time($S " + accessPattern + " | unwrap size [1h]))"},
	{workload.FormatNameAccess, "regexp", "sum by (status) (count_over_time($S | regexp `HTTP/1\\.1\" (?P<status>\\d+) ` [1h]))"},
	{workload.FormatNameAccess, "ip", "sum(count_over_time($S |= ip(`10.1.0.0/16`) [1h]))"},
}

func generateWideRuns(b *testing.B, format string) []model.Run {
	preset, presetErr := workload.GetPreset("wide")
	load, err := workload.New(preset.Config)
	if err := errors.Join(presetErr, err); err != nil {
		b.Fatal(err)
	}
	runs := map[string]model.Run{}
	for index, lineCount := 0, 0; lineCount < wideLineCount; index++ {
		push := workload.Push{Index: index, Timestamp: wideStart + int64(index)*second}
		if load.GetLine(push, 0).GetFormatName() != format {
			continue
		}
		for _, entry := range load.GetEntries(push) {
			key := model.AppendStreamKey(nil, entry.Labels)
			stored := model.Entry{Timestamp: entry.Timestamp, Line: []byte(entry.Text), Level: entry.GetLevel()}
			runs[string(key)] = model.Run{Key: key, Entries: append(runs[string(key)].Entries, stored)}
			lineCount++
		}
	}
	return slices.SortedFunc(maps.Values(runs), func(a, b model.Run) int { return bytes.Compare(a.Key, b.Key) })
}

// BenchmarkWideQuery measures one task and its coordinator, on the blocks of a compaction and on those of a flush.
func BenchmarkWideQuery(b *testing.B) {
	steps := logql.Steps{Start: wideStart + 3000*second, End: wideStart + 3000*second}
	for index, form := range []string{"shredded", "flushed"} {
		scans := map[string]blocktest.ScanFunc{}
		for _, query := range wideQueries {
			b.Run(form+"/"+query.format+"_"+query.name, func(b *testing.B) {
				if scans[query.format] == nil {
					codec := []block.Codec{block.CodecShred, block.CodecMinLZ}[index]
					scans[query.format] = blocktest.StoreRuns(b, codec, generateWideRuns(b, query.format)...)
				}
				plan := parseQuery(b, expandAbbreviations(query.text)).Metric
				for leaf := plan.Leaves()[0]; b.Loop(); {
					partial, total := leaf.NewPartial(steps, logql.Limits{}), leaf.NewPartial(steps, logql.Limits{})
					options := leaf.NewScanOptions(block.KeyRange{}, model.AllTime)
					options.Selector, options.SkipTimes = nil, true
					scanErr := scans[query.format](options, partial.AddRows)
					encoded, err := partial.MarshalBinary()
					mergeErr := total.MergeBinary(encoded)
					_, evaluateErr := plan.Evaluate(b.Context(), steps, []*logql.Partial{total}, logql.Limits{})
					if err := errors.Join(scanErr, err, mergeErr, evaluateErr); err != nil {
						b.Fatal(err)
					}
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*wideLineCount), "ns/line")
			})
		}
	}
}
