# Instant queries at 60 s. As seconds:line, {app="a",host="x"} has 10:v=1, 20:v=3 and 60:v=8; {app="a",host="y"} has
# 30:v=4. $S, $U and $C are expanded as in TestMetricCases. `error` is a part of the expected message.

# Reference examples 32 to 50.
- {query: '$C', expected: '{host="x"} 3, {host="y"} 1'}
- {query: 'sum(count_over_time($S[40s]))', expected: '{} 2'}
- {query: 'sum(count_over_time($S[20s] offset 30s))', expected: '{} 2'}
- {query: 'sum(bytes_rate($S[1m]))', expected: '{} 0.2'}
- {query: 'count(count_over_time($S | logfmt [1m]))', expected: '{} 4'}
- {query: 'sum(sum_over_time($U [1m]))', expected: '{} 16'}
- {query: 'quantile_over_time(0.5, $U [1m]) by (app)', expected: '{app="a"} 3.5'}
- {query: 'last_over_time($U [1m]) by (host)', expected: '{host="x"} 8, {host="y"} 4'}
- {query: 'sum(rate($S | json [1m])) by (v)', error: 'pipeline error: JSONParserErr'}
- {query: 'topk(1, $C)', expected: '{host="x"} 3'}
- {query: '$C > 2', expected: '{host="x"} 3'}
- {query: '$C > bool 2', expected: '{host="x"} 1, {host="y"} 0'}
- {query: '$C / on () group_left sum($C)', expected: '{host="x"} 0.75, {host="y"} 0.25'}
- {query: '$C unless $C > 2', expected: '{host="y"} 1'}
- {query: 'sum(rate({app="none"}[1m])) or vector(0)', expected: '{} 0'}
- {query: 'absent_over_time({app="none"}[1m])', expected: '{app="none"} 1'}
- {query: 'label_replace($C, "id", "h-$1", "host", "(x)")', expected: '{host="x", id="h-x"} 3, {host="y"} 1'}
- {query: 'vector(1) + 2 * 2 ^ 3 ^ 0', expected: '{} 5'}
- {query: '{app=~".*"}', error: 'rejects the empty value'}
- {query: 'sum_over_time($S[1m])', error: 'needs an unwrap'}

# Range functions.
- {query: 'count_over_time({host="y"}[1m])', expected: '{app="a", detected_level="warn", host="y"} 1'}
- {query: 'sum_over_time({host="y"} | logfmt | unwrap v [1m])', expected: '{app="a", detected_level="warn", host="y"} 4'}
- {query: 'sum without (host, app) (rate($S[1m] |= "=3" or "=4" or "=8"))', expected: '{detected_level="warn"} 0.05'}
- {query: 'sum(bytes_over_time($S | line_format "{{.host}}" [1m]))', expected: '{} 4'}
- {query: 'sum(count_over_time($S[20s] offset -10s))', expected: '{} 1'}
- {query: 'avg_over_time($U [1m]) by ()', expected: '{} 4'}
- {query: 'stdvar_over_time($U [1m]) by ()', expected: '{} 6.5'}
- {query: 'stddev_over_time($U | v < 4 [1m]) by ()', expected: '{} 1'}
- {query: 'first_over_time($U [1m]) by ()', expected: '{} 1'}
- {query: 'min(min_over_time($U [45s])) + max(max_over_time($U [45s]))', expected: '{} 11'}
- {query: 'quantile_over_time(2, $U [1m]) by ()', expected: '{} +Inf'}
- {query: 'sum(rate($U [32s]))', expected: '{} 0.375'}
- {query: 'sum(rate_counter($U [1m])) * 60 > 7.999 < bool 8.001', expected: '{} 1'}
- {query: 'sum(sum_over_time($S | logfmt | label_format d="{{.v}}m" | unwrap duration(d) [1m]))', expected: '{} 960'}
- {query: 'sum(sum_over_time($S | logfmt | label_format d="{{.v}} KiB" | unwrap bytes(d) [1m]))', expected: '{} 16384'}
- {query: 'sum(sum_over_time($S | unwrap host [1m]))', error: 'SampleExtractionErr'}
- {query: 'sum(sum_over_time($S | unwrap host | __error__="" [1m]))', expected: ''}
- {query: 'sum(sum_over_time($S | unwrap missing [1m]))', expected: ''}
- {query: 'sum by (v) (count_over_time($S | json | drop __error__ [1m]))', expected: '{} 4'}
- {query: 'sum(count_over_time($S | json | __error__="" [1m]))', expected: ''}
- {query: 'absent_over_time($S[1m])', expected: ''}

# Vector functions and operators.
- {query: 'avg($C) + stddev($C) * 10 + stdvar($C) * 100 + min($C) * 1000 + max($C) * 10000', expected: '{} 31112'}
- {query: 'bottomk(1, $C)', expected: '{host="y"} 1'}
- {query: 'topk by (host) (1, $C)', expected: '{host="x"} 3, {host="y"} 1'}
- {query: 'sort($C)', expected: '{host="y"} 1, {host="x"} 3'}
- {query: 'sort_desc(1 / ($C - 3))', expected: '{host="y"} -0.5, {host="x"} NaN'}
- {query: '2 < $C', expected: '{host="x"} 3'}
- {query: '$C % 2 - -1', expected: '{host="x"} 2, {host="y"} 2'}
- {query: '1 + 1 > 1', expected: '{} 1'}
- {query: '$C and $C < 2', expected: '{host="y"} 1'}
- {query: '$C > 2 or $C * 10', expected: '{host="x"} 3, {host="y"} 10'}
- {query: 'count_over_time($S[1m]) + on (host) $C', expected: '{host="x"} 6, {host="y"} 2'}
- {query: 'sum by (app) (count_over_time($S[1m])) > ignoring (app, host) group_right (app) $C', expected: '{app="a", host="x"} 4, {app="a", host="y"} 4'}
- {query: '$C / on () sum($C)', error: '2 samples on the left'}
- {query: 'label_replace($C, "host", "", "host", "x|xy")', expected: '{} 3, {host="y"} 1'}
- {query: 'label_replace($C, "host", "z", "host", ".*")', error: 'several samples'}

# A parser's error matters only if the parser could set a label that the query reads.
- {query: 'sum by (app) (count_over_time($S | json [1m]))', expected: '{app="a"} 4'}
- {query: 'sum by (host) (count_over_time($S | json | app="a" [1m]))', expected: '{host="x"} 3, {host="y"} 1'}
- {query: 'sum by (host) (count_over_time($S | json | __error__="" [1m]))', expected: ''}
- {query: 'sum by (host_extracted) (count_over_time($S | json [1m]))', error: 'JSONParserErr'}

# Results are rounded once, and no intermediate value overflows or underflows.
- {query: 'avg_over_time({host="x"} | label_format v="0.1" | unwrap v [1m]) by () == bool 0.1', expected: '{} 1'}
- {query: 'avg_over_time($S | label_format v="1e308" | unwrap v [1m]) by () == bool 1e308', expected: '{} 1'}
- {query: 'stddev_over_time({host="x"} | label_format v="1e155" | unwrap v [1m]) by ()', expected: '{} 0'}
- {query: 'stddev(($C - 2) * 1e200) == bool 1e200', expected: '{} 1'}
- {query: 'stddev(($C - 2) * 1e-200) == bool 1e-200', expected: '{} 1'}
- {query: 'avg($C * 0 + 1e308) == bool 1e308', expected: '{} 1'}
- {query: 'quantile_over_time(0.1, {host="x"} | label_format v="0.1" | unwrap v [1m]) by () == bool 0.1', expected: '{} 1'}
- {query: 'sum(sum_over_time($S | label_format v="1e308" | unwrap v [1m]))', expected: '{} +Inf'}
- {query: 'avg_over_time($S | label_format v="-Inf" | unwrap v [1m]) by ()', expected: '{} -Inf'}
- {query: 'stdvar_over_time($S | label_format v="Inf" | unwrap v [1m]) by ()', expected: '{} NaN'}

# Label values that a response cannot tell apart are one series.
- query: 'sum by (a) (count_over_time($S | logfmt | label_format a=`{{if eq .v "1"}}{{"\xff"}}{{else if eq .v "3"}}{{"\xfe"}}{{else}}{{"\ufffd"}}{{end}}` [1m]))'
  expected: "{a=\"\uFFFD\"} 4"

# Errors name the construct.
- {query: '$S | logfmt | unwrap duration(took)', error: 'unwrap is valid only in a range function such as sum_over_time'}
- {query: 'sum($U)', error: 'unwrap is valid only in a range function'}
- {query: 'variants(count_over_time($S[5m]), bytes_over_time($S[5m])) of ($S[5m])', error: 'variants is not supported'}

# unpack is a parser like the others, unless the line is read.
- {query: 'sum by (app) (count_over_time($S | unpack [1m]))', expected: '{app="a"} 4'}
- {query: 'sum(count_over_time($S | unpack [1m]))', expected: '{} 4'}
- {query: 'sum by (app) (bytes_over_time($S | unpack [1m]))', error: 'pipeline error: JSONParserErr'}
