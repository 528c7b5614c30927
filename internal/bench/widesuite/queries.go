package widesuite

import (
	"slices"
	"strconv"

	"ringlog/internal/bench/workload"
)

type line = workload.Line

const (
	count     = ` | stats count() _value`
	lineLimit = 1000
)

func isServerError(l line) bool { return l.GetStatus() >= 500 }

func formatStatus(l line) string { return strconv.Itoa(l.GetStatus()) }

func getServiceName(l line) string { return workload.GetServiceName(l.Service) }

// ListQueries returns the suite. The IDs that it looks for are from the middle of pushes.
func ListQueries(load *workload.Workload, pushes []workload.Push) []Query {
	needles := map[string]line{}
	for index, push := range pushes {
		first := load.GetLine(push, 0)
		if _, isFound := needles[first.GetFormatName()]; !isFound || index <= len(pushes)/2 {
			needles[first.GetFormatName()] = first
		}
	}
	withFormat := func(format string, queries []Query) []Query {
		for index := range queries {
			queries[index].format = format
			queries[index].Name = format + ": " + queries[index].Name
		}
		return queries
	}
	return slices.Concat(
		withFormat(workload.FormatNameJSON, listJSONQueries(needles[workload.FormatNameJSON])),
		withFormat(workload.FormatNameJSON, listStreamQueries(load)),
		withFormat(workload.FormatNameLogfmt, listLogfmtQueries()),
		withFormat(workload.FormatNameAccess, listAccessQueries()),
		withFormat(workload.FormatNameOTLP, listOTLPQueries(needles[workload.FormatNameOTLP])))
}

func newFilteredCount(name string, filter workload.Filter) Query {
	return Query{Name: name, selects: filter.Matches, logQL: `sum(count_over_time($S ` + filter.LogQL + ` $R))`, logsQL: filter.LogsQL + count}
}

// withJSONFields returns q with the LogsQL pipes, which read fields of the JSON lines.
func (q Query) withJSONFields(fields, pipes string) Query {
	q.logsQL = `| unpack_json fields (` + fields + `) ` + pipes
	q.parsedLogsQL = pipes
	return q
}

func listJSONQueries(needle line) []Query {
	id := strconv.Quote(needle.GetEventID())
	isNeedle := func(l line) bool { return l.ID == needle.ID }
	return []Query{
		newFilteredCount("substring", workload.SubstringFilter),
		newFilteredCount("regular expression", workload.RegexFilter),
		{Name: "UUID in the text", kind: kindLines, limit: lineLimit, selects: isNeedle,
			logQL: `$S |= ` + id, logsQL: id, parsedLogsQL: `event_id:` + id},
		{Name: "UUID as a field", kind: kindLines, limit: lineLimit, selects: isNeedle, logQL: `$S | json | event_id=` + id,
			logsQL: id + ` | unpack_json fields (event_id) | filter event_id:=` + id, parsedLogsQL: `event_id:=` + id},
		{Name: "newest lines", kind: kindLines, limit: lineLimit, logQL: `$S`},
		Query{Name: "newest lines by a field", kind: kindLines, limit: lineLimit, selects: isServerError,
			logQL: `$S | json | status >= 500`}.withJSONFields("status", `| filter status:>=500`),
		Query{Name: "numeric filter", selects: isServerError,
			logQL: `sum(count_over_time($S | json | status >= 500 $R))`}.withJSONFields("status", `| filter status:>=500`+count),
		Query{Name: "two filters, one nested", selects: func(l line) bool { return l.GetMethod() == "POST" && l.GetDuration() > 1000 },
			logQL: `sum(count_over_time($S | json | http_method="POST" | duration_ms > 1000 $R))`,
		}.withJSONFields("http.method, duration_ms", `| filter http.method:=POST duration_ms:>1000`+count),
		Query{Name: "count by a field", getGroup: line.GetRegion,
			logQL: `sum by (region) (count_over_time($S | json $R))`}.withJSONFields("region", `| stats by (region) count() _value`),
		Query{Name: "unwrap, sum", getValue: line.GetDuration,
			logQL: `sum(sum_over_time($S | json | unwrap duration_ms $R))`}.withJSONFields("duration_ms", `| stats sum(duration_ms) _value`),
		Query{Name: "unwrap, mean by a field", kind: kindMean, getGroup: formatStatus, getValue: line.GetSize,
			logQL: `avg_over_time($S | json status, size="http.bytes" | unwrap size $R) by (status)`,
		}.withJSONFields("status, http.bytes", `| stats by (status) avg(http.bytes) _value`),
		// No line is packed, so each is parsed and then filtered unchanged.
		{Name: "unpack", selects: workload.SubstringFilter.Matches,
			logQL:        `sum(count_over_time($S | unpack ` + workload.SubstringFilter.LogQL + ` $R))`,
			logsQL:       `| unpack_json fields (_entry) | format if (_entry:*) "<_entry>" | filter ` + workload.SubstringFilter.LogsQL + count,
			parsedLogsQL: `| format if (_entry:*) "<_entry>" | filter ` + workload.SubstringFilter.LogsQL + count},
	}
}

func listStreamQueries(load *workload.Workload) []Query {
	return []Query{
		{Name: "count by pod", getGroup: load.GetPodName, logQL: `sum by (pod) (count_over_time($S $R))`, logsQL: `| stats by (pod) count() _value`},
		{Name: "/labels", kind: kindLabelNames, logQL: `$S`},
		{Name: "/label/pod/values", kind: kindPodNames, logQL: `$S`},
		{Name: "/series", kind: kindSeries, logQL: `$S`},
	}
}

func listLogfmtQueries() []Query {
	return []Query{
		newFilteredCount("absent word", workload.NewAbsentFilter(0)),
		{Name: "substring in any case", selects: workload.SubstringFilter.Matches,
			logQL: `sum(count_over_time($S |~ "(?i)Connection Reset" $R))`, logsQL: `i("Connection Reset")` + count},
		{Name: "numeric filter", selects: isServerError, logQL: `sum(count_over_time($S | logfmt | status >= 500 $R))`,
			logsQL: `| unpack_logfmt fields (status) | filter status:>=500` + count},
		{Name: "count by a field", getGroup: line.GetMethod, logQL: `sum by (method) (count_over_time($S | logfmt $R))`,
			logsQL: `| unpack_logfmt fields (method) | stats by (method) count() _value`},
		{Name: "unwrap, maximum by service", kind: kindMax, getGroup: getServiceName, getValue: line.GetDuration,
			logQL:  `max_over_time($S | logfmt | unwrap duration_ms $R) by (service_name)`,
			logsQL: `| unpack_logfmt fields (duration_ms) | stats by (service_name) max(duration_ms) _value`},
		{Name: "50,000 lines", kind: kindLines, limit: 50_000, logQL: `$S`},
		{Name: "all lines, with the client", kind: kindExport, logQL: `$S`},
	}
}

func listAccessQueries() []Query {
	const (
		pattern    = "`" + `<_> "<method> <_> HTTP/1.1" <status> <size> <_>` + "`"
		expression = "`" + `HTTP/1\.1" (?P<status>\d+) ` + "`"
	)
	return []Query{
		{Name: "pattern, count by a field", getGroup: line.GetMethod, logQL: `sum by (method) (count_over_time($S | pattern ` + pattern + ` $R))`,
			logsQL: `| extract ` + "`" + `] "<plain:method> ` + "`" + ` | stats by (method) count() _value`},
		{Name: "pattern, unwrap", getValue: line.GetSize, logQL: `sum(sum_over_time($S | pattern ` + pattern + ` | unwrap size $R))`,
			logsQL: `| extract ` + "`" + `HTTP/1.1" <_> <size> ` + "`" + ` | stats sum(size) _value`},
		{Name: "regexp, count by a field", getGroup: formatStatus, logQL: `sum by (status) (count_over_time($S | regexp ` + expression + ` $R))`,
			logsQL: `| extract_regexp ` + expression + ` | stats by (status) count() _value`},
		{Name: "negated substring", selects: func(l line) bool { return !workload.SubstringFilter.Matches(l) },
			logQL: `sum(count_over_time($S != "connection reset" $R))`, logsQL: `-"connection reset"` + count},
	}
}

func listOTLPQueries(needle line) []Query {
	traceID := needle.GetTraceID()
	return []Query{
		newFilteredCount("substring", workload.SubstringFilter),
		{Name: "trace ID in metadata", kind: kindLines, limit: lineLimit, selects: func(l line) bool { return l.GetTraceID() == traceID },
			logQL: `$S | trace_id="` + traceID + `"`, logsQL: `trace_id:="` + traceID + `"`},
		{Name: "count by service", getGroup: getServiceName, logQL: `sum by (service_name) (count_over_time($S $R))`,
			logsQL: `| stats by (service.name) count() _value`},
		{Name: "count by metadata", getGroup: line.GetMethod, logQL: `sum by (http_request_method) (count_over_time($S $R))`,
			logsQL: `| stats by (http.request.method) count() _value`},
		{Name: "numeric filter on metadata", selects: isServerError, logQL: `sum(count_over_time($S | http_response_status_code >= 500 $R))`,
			logsQL: `http.response.status_code:>=500` + count},
		{Name: "unwrap of metadata", getValue: line.GetDuration, logQL: `sum(sum_over_time($S | unwrap duration_ms $R))`,
			logsQL: `| stats sum(duration_ms) _value`},
	}
}
